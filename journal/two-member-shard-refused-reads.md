# Two members with all the data refused every read

Found by four model testers, on real processes.

**Symptom.** One of three nodes failed with writes in flight, and another restarted from its saved file. A third of the
shards answered `unavailable`, also for keys that nobody wrote, until the third node returned.

**Cause.** A new owner served nothing until it had committed all its uncommitted entries, because the old owner might
have acknowledged them. Two members commit an entry only if a third node has held it, and they knew of none.

**Fix.** A replica has a `TailOrigin`: the owner that sent its entries, and the last index that any owner may have
committed. An owner knows that index exactly, and tells it to its only backup. The saved file, `LogReply` and
`AppendReply` carry it. Entries after the index stay in the log and block nothing. A recovery keeps the source, unless a
silent node may have a newer log, so two restarted backups commit what their missing owner sent them. An entry that
neither rule decides blocks only its key, and the listings that include it.

**Rejected.** Committing with two members regardless lets two crashes undo a value that was read. Discarding the entries
lets a retry fail while the third node's log still has the write.

**Cost.** 8 bytes in each `Append` and 12 in each reply. A saved replica with uncommitted entries has a trailer after its
header. In a file of an earlier release such entries are undecided. So are those of a rolled-back file, whose
owner may have committed them after the snapshot; a model tester noticed that by reading the first fix.

**Open.** A new owner keeps the source of its inherited entries only in memory, so it forgets that source if it restarts during its takeover
(`TwoMembersServeAKeyAfterAnInterruptedTakeover`). Keeping it in the replica until the owner orders an entry should fix that test, but was not tried.
A recovery would also have to choose between equal logs by their source, and a silent node with a possibly newer log would still leave the key undecided.

**Tests.** `tests/simulator/two_member_scenario_test.cpp`; mutations `undecided_key_is_served` and
`backup_takes_its_tail_for_unpublished`.
