# 1,000 machines

**Question.** 1,000 nodes have never carried a load, and collapsed twice with several daemons on each machine. With one daemon on each, do 324 storage
nodes and 676 cache-only nodes serve 98% of the reads of `elastic.toml`, also while 100 cache-only machines are destroyed? One machine cannot
say: it lacks the CPU time, and the simulator's parents and children have no real TCP or TLS. A rehearsal on twelve machines checks the scripts, and how much of the load one core carries.

At most 500 machines were available. The first run therefore has 144 storage nodes and 356 cache-only nodes, one on each machine. It asks what children cost
their parents on real machines, and what the loss of 100 of them does to the others. It cannot show what only 1,000 machines do.
