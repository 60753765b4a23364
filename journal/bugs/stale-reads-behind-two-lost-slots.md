# A running node just behind two lost slots gave stale reads

**How it shows.** Another node logs three writes, and the store loses the first two before this node has read them. It then returns a record that the first had deleted.

**Cause.** A read asks for the two slots after its last one, and takes two 404s for the end of the log.

**Fix.** Each check that an answer rests on lists the later slots, which shows a gap of any length. That is each admin read and poll in a region's log, and up to two reads a second of the control log, where the same gap let a revoked tablet in.
The timer that allowed one listing in 15 minutes is gone.

**Why nothing cheaper was taken.**

- Asking for a third slot only moves the bug to three.
- Listing only after a long absence from the log's end proves nothing. Three slots can be written in a few round trips, and no loss takes a least time.
- An object that names the log's end needs a conditional PUT for each commit, which costs what a listing does.
- A reader could store a mark of a quiet log, which each writer deletes before it confirms. A lost mark would be safe, and an idle log would cost one GET. But nodes of 0.4.0 wouldn't delete it, so it needs a new store format. It was not tried.

**Tests.** `a_running_node_that_is_just_behind_two_lost_slots_gives_no_stale_read`, `a_held_poll_just_behind_a_lost_slot_does_not_end_in_step` and `a_running_node_that_is_just_behind_two_lost_slots_of_the_control_log_serves_no_revoked_tablet`.

**Cost.** A listing costs a bucket twelve reads. A change takes three, which is about $390 a month for the fleet. A folder store walks through all of a log's slots for each. On an unoptimised build and a busy machine, a record's read took 3.6 ms at 2 slots and 29 ms at 2,863, where 0.4.0's release build stayed under 1 ms. That is still to be mended.
The limits of the two tests of an idle fleet rose to 160, 200 and 60, as a right answer comes first. Listing for upkeep's reads of the control log too broke the first row's limit, so only requests list it now. The last column is from before that change.

| Dollars a month for 300 idle regions | Old limit | With the regions' listings | With the control log's too |
| --- | ---: | ---: | ---: |
| No tablets, 12 nodes | 32 | within the limit | 33 |
| One tablet in each, with holds of 50 s | 100 | 129 | 144 |
| Six in each, with holds of 50 s | 100 | 170 | 185 |
| Six in each, with holds of 600 s | 50 | not measured | 52 |
