# A key was free while its record couldn't be read

**What went wrong.** An independent test of the index flipped a bit in a downloaded capture, and repeated its add offline. It was fed twice.

**The cause.** A record that the replica didn't give counted as none, though the receipts had said that there is one.

**The fix.** If the receipts name a record that an incomplete replica lacks, the add fails until a sync. A delete still frees the key at once.

**The tests.** `a_key_whose_downloaded_record_is_lost_waits_for_a_sync_or_a_delete`.

**What it costs, and what is left.** Such an add waits for the network. A record that 0.2.0 uploaded may have no receipt, and so no such guard.

**A first version** trusted the receipts after a wipe had erased a later delete, and refused that key. The simulator's seeds 384 and 873 showed it.
