# `put_table` accepted two more kinds of integers that read back rounded

**Found by** a model tester: 2^60 + 1 beside a missing value, in a run-end-encoded column or as a NumPy integer among column labels.

**Cause.** The search for rounded integers did not look into run-end-encoded arrays. The check of the labels compared a NumPy integer with a
float, which NumPy rounds first.

**Fix.** Both are now refused with the column's name, like the other such frames.

**Test.** Two cases of `test_refusal_names_the_column_and_keeps_the_previous_value`.
