# A first download's progress counted only whole batches

**How it showed.** A sync ended on its budget with 1.9 MB of a 4.0 MB region on the disk, and the cloud's status showed 0 of 8,000 records.

**Cause.** A batch's records counted once all of it had come, and a batch has up to 2 MB, which takes 80 s at 200 kbps. The test had passed only as long as its first batch fitted its budget.
It stopped doing so in the merge that brought the trial of bits at each doubling, whose extra bit is 48 of a record's 499 bytes. The polls beside a download were suspected first, and had no part in it.

**Fix.** A batch's records count in proportion to its bytes that are on the disk, including those of an earlier try.

**Test.** `the_cloud_hears_how_far_a_first_download_has_got_when_a_sync_ends_on_its_budget`, unchanged.

**Cost.** One atomic store for each chunk.
