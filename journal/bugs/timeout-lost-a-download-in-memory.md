# On a full disk, syncs with a timeout never brought a delete

**How it showed.** An independent test of the fixes of disks found it, also in 0.3.0: a step of 40 KB had not arrived after 12 syncs of 2 s and 240 KB. A fix had spread that to disks with no free inodes.

**Cause.** A full tablet stages its step in memory, and that download belonged to the future that the timeout drops.

**Fix.** A download stays among the steps between turns while it runs. A comparison in memory begins again if the disk has gained room, as it may outgrow the reserve.

**Test.** `tests/faults/index/full_disk_and_short_syncs_bring_no_delete.py` and `download_in_memory_starts_anew_at_each_timeout.py`.

**Cost.** None.
