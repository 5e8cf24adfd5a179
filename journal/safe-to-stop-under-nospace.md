# `Safe to stop` ignores etcd's NOSPACE alarm

A model tester raised the alarm, and compacted etcd without disarming it. Every node reported `Safe to stop: yes`. The first node of
a rolling restart drained, and then waited for etcd until `etcdctl alarm disarm`. No data was at risk.

**Cause.** `assess_stop` knows only failed reads. Under the alarm, etcd 3.4 answers reads and applies the puts of nested transactions.
It refuses only the top-level put that allocates a node ID, which no running node sends.

**No fix was attempted for 0.4.0.** It needs a periodic request to `/v3/maintenance/alarm`, and a way for its result from the etcd client to
`assess_stop`. The effect of that request on the choice of endpoints was untested.

**Fixed in 0.5.0.** [space-alarm.md](space-alarm.md) has the design and its test.
