# Short syncs never got past their region's lost writer

**How it showed.** An app opened its tablet, synced for at most 4 s and closed. While its region's writer was silently lost, 15 in 16 of those syncs moved nothing.

**Cause.** To spare [a returning fleet's handshakes](../the-start-of-a-shift-change.md), each open starts at the writer, and a cold link sends no probe and leaves only after 5 s.

**Fix.** No link is cold during a sync whose timeout is at most the stall timeout of 10 s. That also frees the probes of a loop's request, behind which the sync may be queued.

**Test.** `a_short_sync_after_each_open_gets_past_its_regions_lost_writer`.

**Cost.** A fleet that returns with such short syncs probes as it used to. The loops and longer syncs don't. An app that is killed within 5 s, and sets no timeout, still depends on the one open in sixteen that starts at a random URL.
