# A CSV row of blank cells gave every later id the next row's vector

**How it showed.** An independent tester of the clients saved a matrix with one failed embedding, which pandas writes as `,,,,`. The import succeeded, and 96 of 100 row numbers had another row's vector.

**Cause.** The reader passed over any row whose cells were all blank, as a spreadsheet leaves at its end, and didn't count it.

**Fix.** Where ids go by the rows' order, such a row before a later one is refused with its line. It is still passed over at the end, above the header, and between rows that have ids. A line with no delimiter and no quote is still a blank line.
A tester of the fix found that files with spaces for delimiters had been left out.

**Test.** `test_a_row_of_blank_cells_shifts_no_ids`, which fails without the fix.

**Cost.** A CSV file with no ids is read once more. One with such a row, which used to import, must be mended first, also if `--ids` has just an id for each other row.
