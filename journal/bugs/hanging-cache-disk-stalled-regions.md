# A hanging cache disk stalled its node's regions

**How it showed.** An independent test of the back office found it in 0.3.0: for a minute after a bulk change, syncs hung while `/healthz` said 200.

**Cause.** Publishes and reads waited for the optional copy of each blob.

**Fix.** A call of that disk is given up after a second, and the region does without its copies until the call has returned.

**Test.** `tests/faults/office/hanging_cache_disk_stops_its_regions.py`.

**Cost.** None.
