# On default settings a tablet never caught up

**How it showed.** An independent test that followed the manual as a new user ran a hundredth of a real region for some days. A tablet's oldest unapplied delete grew to eight days, other tablets' captures filled its disk, and nothing was reviewed.

**Cause.** A region shared its captures unless it was told to hold. A region's tablets make 666,000 captures a day, and a shift at 200 kbps carries less than three days' worth.

**Fix.** A cloud's first slot logs `hold` as the collection's mode, and so does a node that finds an older cloud with no region, tablet or setting. A log that names no mode still replays as `share`, so a stored collection keeps its mode, also for its later regions. Release 0.5.0 reads that edit, as an operator could always make it.

**An option that lost.** Logging the mode with the first write, which fixes the collection, would have missed the regions that settings make before then.

**Tests.** `tests/faults/writes/default_region_never_lets_a_tablet_catch_up.py`, and `a_new_clouds_regions_hold_their_captures_however_it_was_begun`. Each rig of the other tests asks for `share` once.

**Cost.** A new deployment that wants sharing must say so. Each region's log begins with a slot for its settings.
