# Blobs from an archive of 0.2.0 expire early

A documented limit of 0.3.0, and still open.

**Cause.** 0.2.0 stored each time to live as of its listing, but only the start of the export, in whole seconds. All tar members
have that time too. The import counts from it.

**Failed attempt.** The import counted from the status change time of the file, which is the only upper bound for a listing.
A model tester showed that any copy of an archive then revived its expired blobs, however old. That is worse than an error of the
export's duration, so the change was undone. The modification time has the same fault, and a download can also backdate it.

**Test.** The expected failure `tests/known_issues/test_old_archive_expires_early.py`.
