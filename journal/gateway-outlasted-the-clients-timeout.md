# redis-py applied a write twice, with all defaults

**Found by** a model tester. With a daemon paused for 7 s, one `INCR` returned 2. Behind a load balancer, a resent `SET` overwrote the client's next one.

**Cause.** redis-py sends a command again after 5 s without a reply. The gateway gave each of a command's calls 10 s, and a command could also wait for a thread without a limit.

**Fix.** `--timeout` is 4 s and limits the whole command, from when it first has to wait. A write starts only with a quarter of it left, and otherwise
the command gives `TIMEOUT` and has no effect.

**Cost.** A stall of 4 to 10 s now gives the client an error instead of a late success.

**Not fixable.** A client that resends after a lost connection, or after a shorter timeout of its own, makes a second write: RESP has no request ID.

**Test.** `test_default_redis_py_gets_an_answer_before_it_resends`.
