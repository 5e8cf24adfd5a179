# A reload of a truncated config removed all access rules

**Found by** a model tester. SIGHUP with a file of one newline, a comment or only the first sections let every worker write
every blob.

**Cause.** A config without rules is valid and permits everything. The reload refused only a file of 0 bytes.

**Fix.** A reload never goes from some rules to none. Each rule only grants writes, and a cut inside a rule is invalid TOML
or lacks a required key, so any other truncation permits less than the whole file. Comparing the other settings with those
of the running daemon was considered: it accepts a file that is cut just before its first rule.

**Cost.** Removing the last rule takes a restart.

**Test.** `test_reload_of_a_truncated_file_keeps_the_rules` in `tests/operations/test_access_rules.py`.
