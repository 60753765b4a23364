# Imported timestamps of one column didn't sort as text

**How it showed.** A range from midnight missed the record at half a second past it.

**Cause.** Each timestamp got as many decimals as it needed itself. Filters compare text, and `00:00:00.500Z` is before
`00:00:00Z`.

**Fix.** Opening a Parquet file or folder reads its timestamp columns once, and all of a column's get the most decimals that any
needs. A timestamp that is an id keeps its own, so that a later import still finds the record.

That left two files free to differ, and did nothing for records that were imported before, or that an app wrote with Python's
`isoformat`, which drops the decimals of a whole second. So a filter now compares the decimals of UTC times by value. The field index
stays as it is stored. Within a second, the only texts out of order are a limit's own truncations and paddings, ten at most, so a
range becomes a few ranges of keys with those left out or put in.

Two other ways were dropped. Nine decimals for all would make files agree, but most columns have whole seconds, and old tablets'
filters on those, such as `"gte": "…:09Z"`, would begin to miss `…:09.000000000Z`. Ending in `+00:00` sorts correctly at any width,
but breaks those same filters.

**Tests.** `test_a_columns_timestamps_sort_as_text`, in `bindings/python/tests/test_import.py`, and
`times_are_compared_by_value_whatever_their_decimals`, in `crates/index/tests/storage/filters.rs`.

**Cost.** One more reading of the timestamp columns. A test of a time looks up to ten keys or ranges in place of one.
