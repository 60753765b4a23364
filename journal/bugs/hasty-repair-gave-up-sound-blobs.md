# A hasty repair gave sound blobs up as lost

**How it showed.** An independent test of the fixes found it. For 0.1 s a bucket answered 404 for sound blobs. A valid rollback then got 410 for good.

**Cause.** [The first fix for reads that got 500](read-of-a-mendable-blob.md) started the repair at once. So its second look met the same passing fault.

**Fix.** That is undone, and upkeep repairs in its own time, as in 0.3.0. A fault that lasts until then is [told from a loss by a listing](sound-blobs-given-up-after-404s.md).

**Test.** `tests/faults/cloud/moment_of_bad_reads_counts_sound_blobs_as_lost.py`.

**Cost.** None.
