# The first run of all mutations

**Problem.** The list had grown to 436 mutations, and no run of all had finished. Each rebuilt a unity batch at `-O3` in a copy of the
tree. All times are from six cores of a machine with a load average of 50 to 180.

| Compilation of `shard_owner.cpp` alone | CPU time |
|---|---|
| `-O2` | 13 s |
| clang, `-O1` | 10 s |
| `-O0`; `-O1`; `-O2`, with a precompiled header that only `-O2` can use | 8 to 12 s |
| For comparison `lease_holder.cpp`: `-O0` without that header; `-O2` with it | 5.5 s; 3 s |

**Decision.** The script links the release build's simulator and scenarios with one object for each protocol source, at `-O2` with a
precompiled header, and caches the objects by their contents. Lower optimization saved little, and a seed already takes 0.2 s. The 396
scenarios then took 14 minutes with all compilation. Further jobs at idle priority got almost no CPU time.

## Results

| Run | Mutations | Detected | Rest |
|---|---|---|---|
| 1139511d: the scenario, and 100 seeds, or 1,500 without a scenario | 436 | 418 | 12 passed their scenario, 4 passed the seeds, and 2 did not compile. |
| 0ac72045: the scenario, or else 2,000 seeds | 442 | 440 | Both have a scenario now. |

Three more of the first run passed their scenario and failed a seed. No survivor showed a bug in the protocol. Most scenarios had lost
their race to a later mechanism:

| Mutations | Why they survived |
|---|---|
| Three of rule R9, `cache_lease_counted_from_receipt` | A revocation ended the wait first. |
| `takeover_without_waiting_for_leases` | The read lease of the isolated sharer had lapsed. |
| `transfer_across_missed_term` | The previous owner ordered the write. |
| `merged_round_omits_the_value_of_a_put` | Rounds merge only once 16 are open. |
| `proposal_needs_a_connection_to_etcd` | A root stored the record. |
| `removed_daemon_of_the_earlier_release_keeps_running` | Peers sent it the declaration. |
| `balancer_ignores_failure_domains` | Equal replica counts separate the shards too, if the domains have equal sizes. |
| `second_member_restarts_without_a_copy` | That node owned an incomplete shard, which it could not hand over. |
| `silent_joiner_ends_a_drain` | Only one of three joiners paused. |
| `stop_assessment_compares_only_sums` | A second check refused the same stop. |
| `former_root_announces_old_reports`, `generation_raised_as_all_grants_expire` | The scenarios measured an indirect effect. The new ones check the messages and the grantors' answers. |
| `direct_lease_counted_from_receipt`, `lapse_keeps_direct_leases`, `loading_node_refuses_a_backfill`, `former_owner_keeps_granting` | They had no scenario. The last one failed seed 610 in the first run only. |
| `read_before_inherited_entries_commit` | Two guards prevent that read, so the mutation now removes both. The one for the whole shard appears redundant. It stays, because the guard for each key otherwise matters only with two members, and is much less tested. |

## Not shown

Eleven mutations that fail their scenario are also marked as found by seeds, but passed seeds 0 to 999 at 1139511d:
`quorum_r08_lease_revives_an_earlier_term`, `rule_02_read_without_lease_bypasses_cache`, `rule_06_reply_does_not_raise_floor`,
`rule_09_ownership_lease_counted_from_receipt`, `rule_13_rebuild_source_not_fenced`, `rule_16_backfill_serves_a_deposed_owner`,
`push_ignores_fetched_versions`, `one_failure_domain_is_no_worse`, `lapse_keeps_the_ownership_lease`,
`node_lease_outlasts_a_proof_by_two` and `salvage_publishes_conditional_writes`. The default of 20,000 seeds takes over a core-hour for
each, and was not run for them or for `former_owner_keeps_granting`.
