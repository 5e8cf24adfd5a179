# The storm after the fixes of 0.6.0

**How it showed.** In the [comparison with 0.5.0](weak-machines-run.md#on-one-machine), `storm_local.toml` had a write p50 of 6.5-8.1 ms against 5.5-6.0 ms, and the daemons used a few percent more CPU time. The 400 daemons nearly saturate 32 cores, so a small cost lengthens the run queues.

**Method.** `coblob bench workloads/storm_local.toml --set warmup_seconds=2 --set duration_seconds=8` ran under `perf record -a -e cpu-clock -F 299` on an otherwise idle 32-core machine. The sample counts cover 7 s of the measurement, in which the daemons' CPU time equals about 42,000 samples.

| In the order of the runs | Write p50, ms | Write p99, ms | Daemon cores per node | Samples in `VoterTracker::find_node` |
|---|---|---|---|---|
| 0.5.0 | 7.3, 7.7, 9.0 | 25, 27, 30 | 0.049, 0.050, 0.052 | 0 |
| Before the fix | 9.2, 8.9, 7.6 | 34, 33, 31 | 0.051, 0.051, 0.050 | 460-530 |
| The same without automatic pacing | 8.8, 8.3, 6.2 | 39, 41, 22 | 0.051, 0.050, 0.047 | Not counted |
| With the fix, **in a separate series** | 6.8, 6.3, 5.9 | 27, 23, 21 | 0.048, 0.047, 0.047 | 0 |

The first three rows alternated. They omit a first round in which the host delayed the machine by hundreds to thousands of CPU seconds. In that round 0.5.0 did not finish in 150 s, and the new code had a p50 of 365 ms with pacing and 11 ms without. The delay was not measured separately for those two runs.

**Cause.** `Registration::update_volatile_votes` runs in every batch of the control thread. It looked up the node's own record in a `std::map` of 400 records, to compare one flag. The two functions took 1.4% of the daemons' CPU time. No other function had a lasting increase of a similar size.

**Fix.** `Registration` copies the flag when the positions of the record log change. The two functions now take 0.1%. The protocol's behavior is the same: 1,200 seeds have the same digests before and after. No test guards the cost; the profile shows it.

**Not the cause.**
- Messages: all variants sent 574-576 messages and 1.46-1.47 MiB per node and second.
- Automatic pacing, as far as three runs show: the ranges with and without it overlap.
- `Reconfigurator::update_slow_holders` gained about 120 samples, and `get_suspected_members`, which reads the same record next, lost as many.

**Open.** The fix did not alternate with 0.5.0, and the p50 of 0.5.0 itself ranged from 5.5 to 9.0 ms between series, with and without profiling. The last row therefore does not prove that the latency equals that of 0.5.0. The 3% of additional daemon CPU time in `reference_local.toml` was not profiled. With 16 records, this lookup is unlikely to explain it.
