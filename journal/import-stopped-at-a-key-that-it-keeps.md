# An import stopped at a key that it would not have written

**Found by** a model tester. A blob had shrunk since the backup, and its old value no longer fitted. `import --if-absent` failed at that key each time, and restored none of the 5,000 lost keys behind it.

**Cause.** An owner needs room for a value before it evaluates the condition, and the import took `out_of_memory` and `quota_exceeded` as final.

**Fix.** After either, an import that keeps existing keys asks whether this one exists, and then treats it like any other.

**Test.** `test_import_needs_no_room_for_a_key_that_it_keeps`.
