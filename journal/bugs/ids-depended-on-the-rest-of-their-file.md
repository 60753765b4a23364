# An id depended on the rest of its file

**How it showed.** Independent tests of the clients found three ways to get ids that nobody wrote. A CSV file's `4.0` stayed so beside `4.1`, and became `4` in a correction without it, which doubled the record. An `--ids` file kept CSV's quotes if the first came after line 1,000. With the columns `ID` and `id`, it gave those of `ID`.

**Cause.** The other rows chose between two spellings. Quotes were sought only in a sample. `--ids` had a rule of its own for headings.

**Fix.** The other rows may now get `4.0` refused, but never change it: only `--float-ids whole` does. Quotes are sought in every line. A heading is chosen as in a table, and refused if it comes twice.

**Test.** `csv_id_depends_*.py` and `ids_file_keeps_the_quotes_*.py` in `tests/faults/clients`, and `tests/faults/answers/ids_file_takes_*.py`.

**Cost.** A file whose whole ids pandas has saved as floats needs the flag. An `--ids` file of plain lines is read once more.
