# Rows with times for ids were imported twice

**How it showed.** An independent test of the clients imported a frame whose index was times with no zone, with 0.4.0 and then with 0.5.0. Each row made two records, even with `--overwrite`.

**Cause.** 0.5.0 stopped ending such times in `Z`, in ids too.

**Fix.** An import of such a file looks up its ids with a `Z`, and is refused if one is a record. Going back to the old spelling would have doubled what 0.5.0 imported.

**Test.** `tests/faults/answers/importing_again_doubles_*.py`.

**Cost.** One more reading of such a file, and a request for every 250 rows.
