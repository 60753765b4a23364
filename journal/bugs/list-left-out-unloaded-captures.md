# A list and a get left out captures that they failed to read

**How it showed.** The simulator found it, once it had a tablet's reads fail for a moment: a list and a search with the same filter
differed, while the status said `complete: true`. The form with `get` came from reading the code.

**Cause.** Captures that are in neither the index nor the memtable, as on a full disk or just after an open, are read from the log by each
call. A search that fails to read one says `complete: false`. A list and a get have no such field, and ignored the failure. So a list
left the capture out, and a get answered that there is none. The same could happen with a sound disk, if compaction moved the capture meanwhile.

**Fix.** Both try again if the view has changed, and otherwise fail with a storage error.

**Test.** `captures_that_fit_neither_the_index_nor_the_memtable_are_read_from_the_log`, in `crates/device/tests/device/space.rs`. The race with compaction has no test.

**Cost.** A list now fails while the disk refuses such a capture, until upkeep has set that aside.
