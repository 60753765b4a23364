# Open: a change that was let in can find a disk of a few megabytes full

**Found by** the tests of the disk's budget.

**How it shows.** A region of 4,000 records on a disk of about 4 MB gets payloads of 600 bytes that compress well. The forecast lets the change in, and the sync then fails with a full disk.

**Likely cause, from reading.** A forecast counts records, anchors and the payloads that stay uncompressed. It leaves out the index's own reserve, which grows to about three times its largest blob. Here that is half of the disk. On any disk, that growth comes out of the captures' room.

**Lead.** Add the reserve's growth to the forecast in `crates/replica/src/forecast.rs`.

**Since a tablet keeps its version,** this change is refused with `RegionTooLarge` instead, though its result would fit. The forecast still leaves the reserve out, and no test shows that now.

**Test.** `long_payloads_that_compress_well_are_installed_on_a_disk_of_a_few_megabytes`, which is expected to fail.
