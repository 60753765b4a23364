# A key was free once another write had replaced its capture

**What went wrong.** An independent test of tablets' writes upserted a capture's record, and repeated the add. It was fed twice, and undid the correction. A restored folder did the same to its own later correction.
An independent test of upgrades met it with a promoted capture of 0.2.0. Conversely, a patched record's own content was a conflict.

**The cause.** `match_key` looked at the region's record only if the table had no add of that key. An add that had ended made the key free.

**The fix.** A live add decides. In every other case the record does, unless a local delete hides it.

**The tests.** `crates/field/tests/field/writes/keys.rs`.

**What it costs, and what is left.** Repeating the original of a record that the back office has corrected is now a `Conflict`, as the manual always said. So is the very content of a record that the back office wrote
before the tablet's first write, since no receipt gives its vector.
