# A time to live above 73 years was cut

**Found by** a model tester. `SET` with 99 years succeeded, and `TTL` gave 73.1.

**Cause.** Expiries shared the bound of timeouts, a quarter of the clock's range, in memory and in the reader of the disk log. The interfaces accept 100 years.

**Fix.** Expiries have their own bound. The libraries still take a longer time for 100 years, because programs pass the largest duration for a very long one; the gateway refuses it.

**Test.** `test_time_to_live_of_99_years_survives_a_restart_and_a_power_loss`.
