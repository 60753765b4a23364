# Lists of numbers that NumPy had printed were imported as text

**How it showed.** An independent tester of the clients read a Parquet file with pandas and saved it as CSV. Its lists became `[1 2]`, and no filter found their items.

**Cause.** Only JSON's and Python's spellings of a list were known in a payload's column.

**Fix.** Numbers with spaces between them, in square brackets, are a list.

**Test.** The cases of a column's type in `test_import.py`.

**Cost.** Such a column used to be text. `--text-fields` keeps it so.
