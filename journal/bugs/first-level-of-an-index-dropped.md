# An import dropped the first level of a frame's index

**How it showed.** After `pd.concat({'north': a, 'south': b}).to_parquet(...)`, no record had its site. An independent test of clients and files found it.

**Cause.** The unnamed first level was left out as if it gave the ids, which an index of several levels never does.

**Fix.** Each level of such an index is a field.

**Test.** `test_every_level_of_an_index_is_kept`.

**Cost.** None.
