# The save exceeded the memory limit

Found by two model testers on 0.3.0.

**Symptom.** Full nodes of 1 GiB grew from 1,055 to up to 1,356 MiB after SIGTERM. Under a cgroup limit, a stop of the
cluster would have killed all replicas before any file was written.

**Cause.** The save copied every key of every replica into vectors before it wrote the first byte. The load kept such
vectors until it had built the last replica.

**Fix.** The save visits one blob at a time. The load frees each key as soon as its replica has it. It still reads the
whole file first, because the checksum must be verified before etcd assigns the node an ID.

**Cost.** None known.

One of nine later runs still exceeded the limit, because [the expiry index copied each key](expiry-index-copied-keys.md).

**Test.** `test_save_does_not_copy_the_keys`: with 0.3.0, the peak grows by 41 MiB for 38 MiB of keys.
