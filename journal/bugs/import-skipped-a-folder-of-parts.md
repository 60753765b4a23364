# `import` skipped a folder of parts

**How it showed.** An independent test of the fixes of files found it: with `first.parquet` and `_late/part.parquet`, half the rows were imported, with exit 0.

**Cause.** Any folder whose name starts with `_` was taken for a mark.

**Fix.** One that holds a part is refused, as such a part itself is.

**Test.** `tests/faults/clients/import_passes_over_a_folder_of_parts.py`.

**Cost.** None.
