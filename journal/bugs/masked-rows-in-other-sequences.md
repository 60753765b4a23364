# Python saved masked rows that were in a `UserList`

**How it showed.** `device.add(UserList([masked]))` saved the values under the mask.

**Cause.** [The earlier fix](masked-values-in-a-list.md) looked at the rows of only three types.

**Fix.** It looks at the rows of whatever can be iterated, but for an array, which has one mask of its own.

**Test.** `test_a_masked_value_is_refused_and_not_read_from_under_its_mask`.

**Cost.** One more pass over the rows of a matrix that isn't NumPy's.
