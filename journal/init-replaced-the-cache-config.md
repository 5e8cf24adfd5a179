# A repeated `init --cache-config` removed the access rules of cache-only nodes

**Found by** a model tester. Rules that an operator had added to `cache/coblobd.toml` were gone after the command had added a node.

**Cause.** It tested for an existing certificate, but not for an existing config.

**Fix.** It keeps the config, and says how to get new seeds.

**Test.** `test_second_run_keeps_the_config_of_cache_only_nodes`.
