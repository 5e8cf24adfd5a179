# Three tests that had never been seen to fail

Each fix was removed for one run. All three tests failed, so none was changed.

| Test | Removed |
|---|---|
| `PageOfAnOlderSourceKeepsTheExpiryOfTheKnownVersion` | The choice of the known version's expiry in `Replica::merge_page` |
| `ShortenedLeasesEndAtTheNewDeadline` | Each of the three statements of `LeaseTable::shorten_leases`, one at a time |
| `test_node_without_a_saved_file_refuses_an_older_etcd[crash]` | The write of the last record when a node begins to serve |
