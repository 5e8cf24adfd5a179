# Each spare request scanned all shards

**Found by** a model that repeated `many_shards` of `tools/probes/measure_limits.py`: one kill among five nodes with 8,000 shards.

**Cause.** While a member is silent, a spare keeps memory for second copies. To estimate it, it visited all shards for each
request, and a failover sends thousands. In two profiles that function alone took 27% and 31% of the daemons' CPU time.

**Fix.** The requests of one tick share one scan, unless the set of responsive nodes changes.

| On eight shared cores | Idle CPU time | Longest write | Longest batch |
|---|---|---|---|
| Before, four runs | 2-37% | 2.9-5.5 s | 0.6-1.2 s |
| After, three runs | 2-8% | 2.3-3.1 s | 0.3-0.7 s |

**Cost.** The estimate can be one tick old.

**Test.** In `RequestsOfOneTickShareOneScanOfTheShards`, requests took 100 times as much CPU time with a silent member as without one.
They now take as much.

**Open.** The write still waits longer than P7 allows. The rest of the profile is flat, mostly heartbeats and timers that visit each shard.
The simulator charges no CPU time, so no deterministic test shows it. Afterwards one node owned up to 3,179 shards and the others 1,607.
The balancer gives each node about one shard per second, so records changed for over 120 s.
With no idle CPU time, daemons accepted no connection for 10 s in two further runs before the fix. One further run after it
was stopped after 30 s, before its kill, for an unknown reason; 46 starts of that cluster took at most 1.4 s each.
