# A sync overran its timeout on a slow disk

**Found by** an independent test of an app's syncs.

**How it showed.** With 3 s for each flush, syncs of 0.2 s took 6 to 12 s.

**Cause.** The timeout and the cancellation covered only the exchange with the cloud, and not the reads before it or the saves after it.

**Fix.** They cover all three. Work that has begun goes on in the background, and a close waits for it.

**Test.** `a_sync_ends_at_its_timeout_or_cancellation_while_the_disk_hangs`, and `tests/faults/apps/sync_timeout_waits_for_a_slow_disk.py`.

**Cost.** A kill just after such a sync may lose its time, which the next sync gives again.
