# A refused change fixed the collection's settings

A new cloud got an upsert of three values together with a patch of a record that didn't exist. The answer was
404, which promises that nothing has changed. But the collection's `dim` was 3 from then on, for good.

The handler fixed the collection and made the region first, and looked for the patched records afterwards. Now
every check that can refuse a change comes first. A collection that isn't fixed has no records, so there any patch is
refused without a look.

`a_refused_change_leaves_the_collection_open` in `crates/cloud/tests/node/regions.rs` shows it. The fix cost nothing.
