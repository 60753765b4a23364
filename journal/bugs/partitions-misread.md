# A folder of Parquet parts lost rows, ids and types

**How it showed.** An import dropped every partition whose value ended in `.md`. A frame with the index 1000 and up got the ids 0 and up, and so overwrote other records.
A timestamp that named folders matched no range. An independent tester of the clients found these. The text `12` also became a number there.

**Cause.** The rule that skips a README came before the test for a folder. A range that pandas couldn't split was refused only if it had a name. Folders' names were typed like CSV cells.

**Fix.** Folders are entered first. Any such range but the default one is refused. Names that are all timestamps become RFC 3339, and pandas' metadata says which are text.

**Test.** `test_a_folder_gives_what_one_file_would`.

**What failed.** A tester of the fix found that one year past 2262 left all the timestamps as text, and that text was trimmed. Both are fixed. A categorical of digits still becomes
a number, as it does for pandas: the files don't say what its categories were.

**Cost.** A partition of digits that pandas saved as text is now text, as it is in one file.
