# A folder of over ten Parquet parts got other rows' ids

**How it showed.** With `part-0` to `part-11` and `--ids`, 1,000 of 1,200 ids got another row's vector. An independent test of clients and files found it.

**Cause.** Parts were read in the text order of their names, as pandas reads them. Their writer went by the numbers.

**Fix.** Where ids or payloads go by position, row numbers included, a folder is refused if its two orders differ. Sorting by number would only have moved the guess: the ids may have been listed from a frame that pandas read back.

**Test.** `test_nothing_goes_by_the_order_of_parts_that_have_two`.

**Cost.** Such a folder needs padded names, or its ids in a column.
