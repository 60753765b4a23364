# What a read error hid passed for absent, or for zeros

**Found by.** Independent tests of the index and of queries.

**How it showed.** After a read error of a moment, deleted captures were returned, and sound records were missing from filters, words and searches by
their own vectors. That lasted through restarts, with `complete: true`. The call that met a bad sector of a shard answered wrongly, and `get` and
`list` left out a record that failed its digest.

**Cause.** A failed page turns into zeros, and each reader had to notice that by itself. Those that skip what they can't read didn't, and new shards
and leaves got good checksums.

**Fix.** Each index counts its failed pages, and `Snapshot::is_damaged` is true from the first until upkeep has read them again. Every answer asks
that after it has read. No change is committed if a page failed during it. One that makes leaves or shards beside known damage repairs that first, so
it drops just the records that they lack, which is refused if the disk gives those again. A look-up by key counts the rows that it can't read as
possible holders. Upkeep also indexes a shard again if it has fewer records than are live. The process's own count of failed pages would have been
less code, but one index's bad sector would then mark all the others.

**Test.** `crates/index/tests/storage/passing_errors.rs` and `crates/field/tests/field/tablets/read_errors.rs`. The simulator has the fault
`read-error-passes`.

**Cost.** Answers are incomplete, and lists fail, until the next step of upkeep after any failed page. Leaves that 0.3.0 has spoilt stay so until
the next rebuild.
