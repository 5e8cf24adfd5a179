# A structured array with numpy.str_ field names was unreadable

**Found by** a model tester, with names from `numpy.unique`. 0.3.0 has it too.

**Cause.** The `.npy` header is a `repr`, and NumPy 2 prints `np.str_('eur')`, which is no literal.

**Fix.** Names and titles become plain strings, and any other title without a literal is refused. So is bfloat16 with swapped
bytes, which read back as raw bytes.

**Tests.** `test_field_names_of_a_str_subclass_are_readable` and `test_field_title_that_is_no_literal_is_refused`.
