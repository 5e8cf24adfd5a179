# `put_table` changed a fixed offset that had the name of a time zone

**Found by** a model tester. With `tzoffset("CET", 3600)`, `2026-07-01 23:30+01:00` read back as `2026-07-02 00:30+02:00`.

**Cause.** Arrow stores only the name, which then means the zone with its summer time.

**Fix.** A column, index or label level is refused if its local times differ in the zone of that name.

**Test.** A case of `test_refusal_names_the_column_and_keeps_the_previous_value`.
