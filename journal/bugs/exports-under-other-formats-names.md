# Exports wrote JSON Lines under other formats' names

**How it showed.** `out.xlsx` and `out.jsonl.zst` got plain text, as did `.gz` from Python. An independent test of clients and files found it.

**Cause.** Only the formats that an import reads were refused.

**Fix.** The endings of other common formats are refused too, also by `Cloud.export`, which only warned of a few.

**Test.** `test_no_export_is_named_as_another_format`.

**Cost.** A job that used such a name must change it.
