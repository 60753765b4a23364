# Imported timestamps of one column didn't sort as text

**How it showed.** A range from midnight missed the record at half a second past it.

**Cause.** Each timestamp got as many decimals as it needed itself. Filters compare text, and `00:00:00.500Z` is before
`00:00:00Z`.

**Fix.** Opening a Parquet file or folder reads its timestamp columns once, and all of a column's get the most decimals that any
needs. A timestamp that is an id keeps its own, so that a later import still finds the record.

Nine decimals for all would make separate files agree too. But most columns have whole seconds, and apps' filters on those, such
as `"gte": "…:09Z"`, work today and would begin to miss `…:09.000000000Z`. Ending in `+00:00` sorts correctly at any width, but
breaks those same filters. So two files can still differ, and the manual gives a bound that suits both. Records that were
imported before keep their text until they are imported again.

**Test.** `test_a_columns_timestamps_sort_as_text`, in `bindings/python/tests/test_import.py`.

**Cost.** One more reading of the timestamp columns.
