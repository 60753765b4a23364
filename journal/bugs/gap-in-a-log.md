# A gap in a log passed for its end

**Found by** an independent test of restores.

**How it showed.** With one slot missing after the last checkpoint, a restarted node served the state before it. Revoked keys worked, a write was confirmed into the gap, and then no node started.

**Cause.** A reader stopped at the first 404, and only `verify` looked further.

**Fix.** A node's first read of a log lists the slots after the end. A node that already follows the log asks for the slot after the next, and an append checks that no stranger follows its own slot. A gap is damage, unless a graft's note explains it.
Asking at every read was tried first. It took an idle cloud of 300 regions to $41 a month against a limit of $32, and broke three other limits on requests.

**Tests.** `a_gap_in_the_control_log_undoes_no_later_revocation`, `no_write_is_confirmed_into_a_gap_in_a_regions_log`.

**Cost.** Two listings when a node opens a log of over 1,000 objects, one read beside each commit, and up to two reads a second of the control log. A running node that is just behind a gap in a region's log could give stale reads for 15 minutes, until [a later fix](running-node-behind-a-gap.md). It still does behind [a gap of several slots](stale-reads-behind-two-lost-slots.md).
