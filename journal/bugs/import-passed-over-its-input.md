# An import passed over parts of its input

**How it showed.** An independent test of the clients. `import` skipped a Parquet part whose name starts with `_`, ignored `--first-id 0` beside ids, took the last of a line's two ids, and made numbers of Arrow's `bool8`.

**Cause.** Any such name passed for a writer's mark, 0 stood for no flag, a map kept a name's last value, and the extension type was unknown.

**Fix.** The first three are refused, and so is any field that a line gives two values. A `bool8` is a boolean.

**Tests.** `clients/import_passes_over_parts_of_its_input.py`.

**Cost.** Such files must now be corrected before they import.
