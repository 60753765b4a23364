# A held poll missed a delete, on a writer that one node passed over

**How it showed.** One node of three found a region's writer stuck, and wrote the region itself. A poll that the writer held learned of a delete only when its hold ended, which may take ten minutes.

**Cause.** A writer that sees no trouble supposes that it alone commits, and doesn't look at the store. It stands aside only once most nodes pass it over.

**Fix.** A ping that says "I pass you over" is a reason for doubt, so the writer looks once a second. I expected the same bug in a writer that no node can reach, but that one is
taken for dead every few seconds, which keeps it in doubt.

**Tests.** `a_delete_ends_a_hold_on_a_writer_that_one_node_passes_over`, and `a_delete_ends_a_hold_on_a_writer_that_no_other_node_can_reach` for the wrong guess.

**Cost.** One `GET` a second for each region with held polls, while the absence lasts.
