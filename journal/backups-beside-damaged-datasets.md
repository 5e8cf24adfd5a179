# Backups failed, or were replaced, beside a damaged or deleted dataset

**Found by** model testers.

| Trigger | Cause | Fix |
|---|---|---|
| After a dataset was deleted or had lost its head, a scheduled export replaced the last backup with an archive without entries. | The test for an empty export counted all records: the description of a dataset that a pin or a failed import had created, and parts without a head. | It counts plain blobs and entries. A dataset without a commit is skipped, and one without a head is left out with a warning. |
| A dataset was deleted during an export, which then failed. | The format could not withdraw a dataset that it had started. | A `withdrawn` record cancels it. Earlier releases refuse an archive with one as damaged. |
| One damaged dataset failed each export of its prefix. | Any `data_lost` ended the command. | All else goes to `FILE.incomplete`, and the result is `data_lost`. |
| After an accepted loss, `import --if-absent` stopped at a damaged dataset, or reported one with a lost value as kept. | The same, and it read no value of a kept dataset. | It stores all else, and then names the damaged datasets and the way to restore them. |
| An import failed if its daemon restarted just before the first dataset or the policies. By reading. | It connected only then. | It connects at its start. |

## Choices

- **An export beside a damaged dataset does not replace `FILE`.** That file can have the only whole copy. Failing without an output
  would stop the backups of all other blobs, so the new archive gets another name.
- **Values without a head count as damage**, [unless a deletion removes them](export-dropped-a-dataset-without-its-head.md).
- **An import does not replace a damaged dataset.** Its readable entries can be newer than the archive.

**Cost.** `import --if-absent` reads each value of a dataset that it keeps.

**Tests.** `tests/cli/test_dataset_backups.py`.
