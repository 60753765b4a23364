# A full disk dropped the held captures of a region that was left

**What went wrong.** An independent test of tablets' writes lent a tablet to another region, and filled its disk for seconds. Back home it lacked its held captures, and said `complete: true`.

**The cause.** A short disk let them expire to make room, though no download brings a held capture back.

**The fix.** They stay, as those of a region that is searched do. Only `keep_captures` and a wipe remove them.

**The test.** `a_full_disk_drops_no_held_capture_of_a_region_that_was_left`.

**What it costs.** A full tablet no longer gets that room for its downloads.
