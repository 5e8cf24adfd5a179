# Root can write to the mirror (open)

[memory-limit.md](memory-limit.md) replaced the mirror's write seal with a read-only descriptor of a file with mode 0. A worker
with `CAP_DAC_OVERRIDE` can reopen that descriptor through `/proc` and write to it, whatever the access rules say.

| Attempt | Result |
|---|---|
| Restore `F_SEAL_FUTURE_WRITE` | `MADV_REMOVE` fails with `EPERM`, also through an earlier mapping, so the daemon could not keep its memory limit |
| A read-only mount of a private tmpfs | Not built: it needs mount privileges or user namespaces, and such a file has no size seal |

Test, expected to fail: `tests/known_issues/test_mirror_write_access.py`.
