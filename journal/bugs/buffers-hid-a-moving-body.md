# An import started again while buffers held its body

**Found by** an independent test of the fixes. Release 0.3.0 does the same.

**How it showed.** At 100 kbit/s, through a proxy nearby, an import of 2 MB started again every 120 s.

**Cause.** Buffers take the whole body at once, so the rest of its crossing [passed for silence](large-bodies-never-fitted-a-slow-link.md). The sender can't see how far it has got.

**Fix.** Each time that a large body has stood still for its limit, the next attempt gets twice as long, up to 16 minutes.

**Test.** `a_body_that_spends_minutes_in_buffers_arrives_in_the_end`. `tests/faults/clients/import_restarts_once_buffers_hold_its_body.py` takes minutes, and is run by hand.

**Cost.** The first attempt is still wasted. If every node freezes during an upload, the command gives up after 94 minutes in place of 16. Buffers that hold over 16 minutes of the link still fail it.
