# Repeated views of one blob became private copies, and hits at the limit were slow

**Found by** a model tester. 300 rows of one 16 MiB array made 50 copies. With 56,000 open views, each cached read took 100 µs.

**Cause.** A worker's recount of its pinned bytes added each pin instead of each value, and ran for every refusal.

**Fix.** The recount counts distinct values. A value in the pin filter needs none. Near the limit, the next recount waits until the
refused values total 64 bytes per pin.

**Cost.** After views close at the limit, up to 4 MiB of further values are still copied.

**Tests.** `CountsRepeatedViewsOnceBetweenTwoScans` and `RefusalsAtTheLimitShareOneRecount`.
