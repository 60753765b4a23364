# A reader that paused for a minute lost its export

**Found by** an independent check of the promises. Release 0.3.0 does the same.

**How it showed.** An export or a bundle broke off when its reader paused for 75 s, or read steadily at 12 kbps. The manual allows 120 s behind 4 kbps.

**Cause.** These replies had a limit of their own, of 60 s for each chunk, beside the one that every long reply has.

**Fix.** That limit is gone.

**Cost.** A stalled reader keeps its place among a node's exports for 120 s in place of 60.

**Tests.** `tests/faults/cloud/paused_reader_loses_its_export_after_a_minute.py`. A test that demanded the break after 61 s contradicted the manual, and became `readers_that_pause_are_few_and_keep_their_places_until_their_replies_are_dropped`.
`a_reply_reaches_a_slow_link_and_is_dropped_for_one_that_stalls_or_trickles` shows that a stalled reader's reply is dropped.
