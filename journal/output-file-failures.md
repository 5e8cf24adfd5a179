# Failed commands changed their output files

**Found by** a model tester. An export into a directory without read permission replaced `FILE` and then exited 1. A
full disk truncated the file of `get -o`, and an export's `FILE` of another owner. A `snapshot` that could not open its
second file had replaced the first. An export to a bind-mounted file failed with `EBUSY`, and an export dropped the
setgid bit.

**Cause.** Each command changed the file before its last step that could fail, and the export assumed that every file
can be renamed over.

**Fix.** Every file that is written in place is opened and gets its space from `fallocate` before the first one changes.
A mount point is written in place, and an unreadable directory is synced with `syncfs`. `get` does not use a temporary
file, because that needs a writable directory and breaks hard links.

**Failed attempt.** `get` first overwrote its file without truncating it, to keep the reserved space. A signal then left the
bytes of two values at the full size, and a closed pipe ended a `snapshot` between two files. Files are now truncated, and
written before any other output while signals are blocked.

**Cost.** Another process can take the space between the truncation and the write.
A copy-on-write file system, or one without `fallocate`, can still fill up during the write.

**Test.** `tests/cli/test_output_files.py`.

## Standard output failed after the files had changed

A model tester saw `get --print-version -o` and `snapshot` replace their files and then exit 1. They now first check that standard
output is writable and, if it is a file, has room. Printing first would let a script read a version and then the old file. 
A second model tester found that this check passed a closed pipe, and a disk with room for either the file or the version.
It now runs while the files hold their reservations, allocates the space of a file, and polls a pipe. A reader that leaves after the
check is no failure, since the version would otherwise have been discarded from the pipe's buffer.

Restoring the old contents after a failure was rejected: a reader may already have a version, and the old file can be of any size. So a
`snapshot` that streams one of its values can still fail after its files have changed, as can a device, and the error says so.

## Two faults of the reservation

A model tester found both.

| Symptom | Cause | Fix |
|---|---|---|
| A refused `get -o` left an ext4 disk full | The blocks of a failed `fallocate` stay behind the end of the file | A failure releases all reservations |
| On a full disk with another writer, `FILE` was left short | The truncation frees the reservation | Replacing a file needs a margin: the size of the value, at most 4 MiB |

No call shortens a file and keeps its blocks. Overwriting without a truncation is the failed attempt above, and zeroing first would let
SIGKILL leave a file of the right size. A writer that takes more than the margin during the write still leaves a short file and exit code 1.
