# An export replaced the backup of a dataset that had lost its head

**Found by** a model tester. If the prefix had other blobs, the export warned, exited with 0 and replaced the only whole copy.

**Cause.** A deletion removes the head before the values, and must not fail an export. The export took each dataset without a head for such a deletion.

**Fix.** At its end, the export lists the values of those datasets again while their number falls. If some remain for 5 s, the datasets count as damaged: the archive goes to
`FILE.incomplete`, and the result is `data_lost`. So the timeout leads only to an error.

The deletion marker cannot decide this. It outlasts a later dataset of the same name, and a mistaken delete of the head writes it too.

**Cost.** The values that an interrupted deletion has left fail each export, after 5 s, until `coblob delete --prefix` removes them. The message names that command.

**Limit.** A dataset of which no value is left looks like one that was deleted, as a lost plain blob does.

**Tests.** `test_export_beside_other_blobs_keeps_the_backup_of_a_dataset_without_its_head` and `test_export_succeeds_once_a_deletion_has_removed_the_parts`.
