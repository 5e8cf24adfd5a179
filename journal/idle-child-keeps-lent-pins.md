# An idle child that forks at its descriptor limit keeps its pins

**Open.** Found by a model tester, on real processes.

**Symptom.** A forked child inherits 90 MiB of views, makes no call, and forks again while it cannot open a descriptor. The 90 MiB
were still pinned 4 s after all processes had released their views (3 of 3 runs). Without the limit, or if the first parent is
the one at the limit, nothing stays pinned.

**Probable cause.** That fork lends the pins. Only the background thread calls `reclaim_lent_pins`, and an idle child has none.

**Untried fix.** The tester suggested none. The cause points to reclaiming lent pins also when a view is released. No fix was
attempted, for lack of time.

**Test.** The expected failure `tests/known_issues/test_idle_child_keeps_lent_pins.py`. It passes without the descriptor limit.
