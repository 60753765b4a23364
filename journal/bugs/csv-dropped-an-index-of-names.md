# An import dropped a CSV file's index of names

**Found by** an independent test of imports. Release 0.3.0 does the same.

**How it showed.** A frame has asset codes as its unnamed index, and a column `id`. Saved with `to_csv`, it imports without the codes, and nothing is said. Naming the index avoids it.

**Cause.** `name_columns` in `crates/cli/src/input/csv.rs` left out a first column with no name whenever it didn't give the ids. Parquet's reader leaves one out only if it holds integers.

**Fix.** The column is now kept as Parquet's is, unless it has only whole numbers.

**Cost.** Beside a column `payload` or `--payloads`, such a file now needs `--payload-fields`, as one with any other column does. An independent test of this fix pointed that out, and the changelog has the step.

**Test.** `tests/faults/clients/csv_import_drops_an_index_of_names.py`.
