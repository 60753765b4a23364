# Erasures held up other regions' deletes

**How it showed.** An independent test of weeks of data found two forms in 0.5.0. After an outage, the last of twelve regions got its delete after 65 s. And a retrain that met the fortnightly erasure held a delete for 14 s, where it otherwise took 4.

**Cause.** All erasures stood in the one line for large jobs. An overdue one comes before its region's next version. An epoch was logged once that line had reached it, and then went to its back.

**Fix.** A routine erasure first takes the turn that an epoch holds while it is logged and published. Overdue ones run [ten at a time](../shared-queues.md), in the memory for publishes.

**Test.** `queues` in `cellsync-field`, for both. In `tests/faults/cloud`, `deletes_wait_for_every_regions_erasure_after_an_outage.py` and `retrain_holds_deletes_behind_other_regions_erasures.py`.

**Cost.** After an outage, ten copies share a node's link and the turns of its larger publishes. A region still waits for its own copy, as the date of erasure and the rollback both need that. By extrapolation, the last of 40 full regions waits four minutes on S3, where it waited 40.
