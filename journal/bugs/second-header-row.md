# A second header line of numbers became a record

**How it showed.** A frame with two levels of column names, the second 0, 1, 2 and so on, imported with that line as its first vector. It was found by trying other forms of [misread tables](misread-tables.md).

**Cause.** Only a file with no header was checked for a line that numbers the columns.

**Fix.** The first row is checked in every file whose vectors have fractions.

**Test.** `test_a_second_header_of_numbers_is_refused`.

**Cost.** A true first vector that counts from 0 or 1 is refused too.
