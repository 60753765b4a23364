# Other regions' backlogs held up a quiet region's deletes

**How it showed.** An independent test of the cloud at its limits found it in 0.5.0. Beside a shift change in regions that share, a delete took up to 36 s to reach an idle tablet.

**Cause.** Every publish stood in one line to read its log, and then in another to draft. Its pack stood in a third, and a first download in a fourth.

**Fix.** A publish takes [one turn, by its size](../shared-queues.md), and small ones have a share that no backlog can take. Packs and downloads have shares too.

**Test.** `queues` in `cellsync-field`, for backlogs, small publishes, packs and first downloads, and `tests/faults/cloud/sharing_regions_hold_up_a_quiet_regions_deletes.py`.

On a loaded machine that script [failed two of four runs](../shared-queues.md#what-it-gained-and-cost), as its node has one full core.

**Cost.** A backlogged region no longer reads its log while it waits for its turn. The bound on publishes' memory is 140 MiB higher. One region's downloads are put together 12 at a time, where they were 16.
