# Patching every payload sent a tablet its whole region

**How it showed.** A short field was patched into each of 600,000 records while a tablet was offline. It was told to compare cells, and downloaded every code again.

**Cause.** The choice between packs and comparing set the size of the stored packs against that of the region. A stored pack has the codes too, for tablets of 0.1.0, though a later tablet is spared them.

**Fix.** The publisher counts those codes, and `is_comparing_cheaper` in `publisher/steps.rs` leaves them out. The same case now takes 14 MB of a region of 88 MB.

The first fix kept the count in each link, and summed the links that a step looks ahead. Those are about 8,000, so patches or a rollback that lay further on went unseen, and a region that shares captures has that many
versions in half a day. Reading all the links would cost each step of a tablet that is far behind several megabytes. Instead the snapshot has a running total, and its last 16 rollbacks.

**Tests.** `patching_every_record_sends_no_code_though_the_stored_packs_outgrow_the_region` and `patches_and_rollbacks_are_weighed_however_many_versions_lie_between`, in `crates/cloud/src/publisher/tests/undo.rs`.
The second failed with the first fix, both for patches and for a rollback.

**Cost.** One number in each link, and up to 17 small items in a snapshot. Earlier releases ignore them, and start them again from nothing when they publish. One version whose pack would pass 32 MB still has none.
