# No daemon started beside a silent name server

A model tester silenced the first of two name servers, so that each lookup of etcd's name took 5 s. A restarted daemon had
not started after 60 s.

**Cause.** The lookup counted against the request's timeout of 2 s, and its late answer was discarded with the connection.

**Fix.** A lookup outlives its request, and each endpoint keeps its last addresses. A new connection uses them at once and
starts another lookup. A longer timeout would instead have made every new connection of a failover wait 5 s.

**Cost.** After etcd's address changes, requests go to the old one until a lookup has finished.

**Test.** `test_daemon_starts_although_each_lookup_outlasts_the_etcd_timeout`.

A model tester suspected that a thread limit fails that lookup, and with it a connection whose addresses are known. It did. The known
addresses are now used (`KnownAddressesNeedNoThread`). Each request to etcd needs a thread too, so at a limit that leaves none, the
node behaves as in an outage of etcd.
