# repair-etcd wrote a repair that could not take effect

**Found by** the simulator, after votes began to be [stored](restored-etcd-and-forgotten-votes.md).

**Cause.** The command counted each waiting daemon with a saved file as an informed voter. A daemon whose predecessor had lost its votes inherits that, although it has such a file.

**Fix.** The forecast takes that from the log: the record of the daemon's name has lost votes and has not taken effect, or has volatile votes. The greeting needs no new field.

**Test.** `RepairIsRefusedIfAMajorityInheritsLostVotes`.
