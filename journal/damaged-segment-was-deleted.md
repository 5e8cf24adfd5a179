# A segment with a damaged header was deleted without a message

**Found by** model testers, who flipped one bit of the newest segment's header. One in the format version of a segment or saved file made the daemon exit with
"install the later release".

**Cause.** The loader skipped an invalid header as a torn write, and only replayed segments were reported. It trusted the version before any checksum, and no
checksum of a segment covered it.

**Fix.** Skipped segments are verified too, and missing ones are reported. A damaged segment gets a hard link, which outlasts its deletion. It counts as damaged, not
torn, if its first invalid record is whole or a later batch follows, so a loop of crashes keeps no files. From cluster version 7 on, the header's checksum is seeded
with the version. An unknown version is damage if the checksum fits a known one; for a saved file that is the footer's, or the whole file's up to version 3.

**Tests.** `SegmentWithAFlippedBitIsKeptAndOneWithAnInterruptedWriteIsNot` and `DetectsADamagedVersionInAFileWithoutAFooter`. `DetectsEveryFlippedBitAndTruncation` and
`TruncatedOrDamagedSegmentGivesAPrefix` had exempted the version, and no longer do.
