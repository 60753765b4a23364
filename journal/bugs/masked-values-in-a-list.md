# Python took masked values if the vector was in a list

**Found by** an independent test of the bindings. Release 0.3.0 ignored masks everywhere.

**How it showed.** `device.add([embedding])` and `Cloud.upsert` saved the values under a masked array's mask.

**Cause.** Only the outermost object was checked, and NumPy drops the masks of a list's rows.

**Fix.** Each row of a list or of a pandas column is checked too.

**Test.** `test_a_masked_value_is_refused_and_not_read_from_under_its_mask`, and `tests/faults/clients/python_takes_masked_values_in_a_list.py`.

**Cost.** None.
