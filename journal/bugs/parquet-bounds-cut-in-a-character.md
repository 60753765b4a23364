# A Parquet export's statistics were not UTF-8

**How it showed.** DuckDB 1.4.1 couldn't read an export with Cyrillic payloads. An independent test of clients and files found it.

**Cause.** The library cuts a column's bounds at 64 bytes, and minds characters only in a column of strings, not of JSON.

**Fix.** The column of payloads has no statistics.

**Test.** `test_a_parquet_export_has_no_bounds_of_payloads_to_cut`.

**Cost.** None, as no reader selects by the order of JSON text.
