# An import drops a CSV file's index of names

**Found by** an independent test of imports. Release 0.3.0 does the same.

**How it shows.** A frame has asset codes as its unnamed index, and a column `id`. Saved with `to_csv`, it imports without the codes, and nothing is said. Naming the index avoids it.

**Cause.** `name_columns` in `crates/cli/src/input/csv.rs` leaves out a first column with no name whenever it doesn't give the ids. Parquet's reader leaves one out only if it holds integers.

**What was tried.** Nothing yet. The survey could keep that column unless all its cells are integers.

**Test.** `tests/faults/clients/csv_import_drops_an_index_of_names.py` is expected to fail.
