# A read error during a first download left records twice

**Found by** the simulator.

**How it showed.** A list gave some records twice, while a region was still being downloaded. A test of that then showed a first record that stayed though a later version had deleted it.

**Cause.** A comparison leaves out the records that it can't read. If that was all of them, its commit took the replica for empty, and removed nothing before it inserted them again. And a commit of first records looked for the old ones in a snapshot from before the failed pages were read again. Only a download's last commit is checked against the manifest.

**Fix.** The cells' counts say whether there is anything to remove. Commits look records up in the snapshot that their own change starts from.

**Test.** `a_read_error_that_passes_between_any_two_parts_brings_no_record_twice_and_none_back`.

**Cost.** None.
