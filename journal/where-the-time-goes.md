# Where the main job's time goes

**Question.** At full size, with the quorum and without the recovery mode, what do reads and writes wait for, which machines are last, and
how far is each phase from what those machines can do? One machine cannot answer that: 128 simulated nodes do not show the failure of
400, and the simulator's parameters come from one run of 0.4.0.
