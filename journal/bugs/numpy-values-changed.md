# Python changed some values in silence

**How it showed.** A `datetime64` in nanoseconds was saved as an integer, the float32 2147483648 as 2147483600, and a delete of a data frame deleted the name of its column.
An independent tester of the clients found these.

**Cause.** NumPy's `item()` gives an integer for nanoseconds, the shortest decimal was taken for whole numbers too, and any iterable passed for ids.

**Fix.** Times of every unit and tables are refused with the cause. Large floats keep their digits, as in an import.

**Test.** `test_numpy_values_keep_their_meaning_or_are_refused`.

**Cost.** None.
