# A folder `year=null` made text of the other years

**How it showed.** An independent test of the fixes found it. A filter by number then found no record.

**Cause.** [The fix for codes](partitions-turned-codes-into-numbers.md) took every spelling of a null for a code, but for five.

**Fix.** Only `NA` is taken for one.

**Test.** `test_a_folders_code_stays_text_beside_a_number`, and `tests/faults/clients/partition_of_nulls_turns_numbers_into_text.py`.

**Cost.** None.
