# A partitioned Parquet folder got other rows' ids

**How it showed.** An independent test of clients and files found it: with `--ids`, 98 of 100 ids went to another row's vector, with exit 0.

**Cause.** Partitioning reorders the rows, and only the numbers in the parts' names were checked.

**Fix.** A folder with several partitions takes neither `--ids` nor `--payloads`.

**Test.** `test_no_lines_are_matched_with_partitioned_rows`, and `tests/faults/clients/partitioned_parquet_gets_other_rows_ids.py`.

**Cost.** None.
