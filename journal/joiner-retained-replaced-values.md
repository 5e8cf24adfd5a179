# A joiner kept replaced values for 4 s

**Found by** a model tester. With 3 nodes of 256 MiB and overwrites of 110 MiB, one put after each crash and restart took 3.6 to 4.0 s.
0.3.0 did not wait.

**Cause.** A node retains a value that it has pulled for a message, until that message is delivered again. The retention lasted 4 s
even after the replica had taken the value, so the node had no room for the third version.

**Fix.** A merged backfill page and an accepted append end the retention of their values. In 4 restarts, the slowest put after the
failover took 0.34 s. A value of a recovered log still stays for 4 s, because the recovery may discard one reply and need another.

**Rejected.** Releasing all retained values at a shortage could starve a message with several values, or a slow reader.

**Test.** `JoinerFreesReplacedValues` found both of its values on the joiner without the fix.
