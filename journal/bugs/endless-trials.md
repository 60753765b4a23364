# One overdue call started trials of the store for good

**Found by** an independent test of nodes under stress.

**How it showed.** 45 s after one stalled read, an idle cloud wrote 6 MB a second of trials. On a link of 10 Mbit/s, one large upsert left it 98% full.

**Cause.** Trouble ended only with a timely call of the same direction and size, which an idle node never makes. A slow trial counted as trouble itself, and so called for the next.

**Fix.** Trouble expires 10 s after a call last showed it. A trial never begins it, and a timely one ends it.

**Tests.** `trials_end_soon_after_the_last_slow_call_though_the_link_stays_slow`.

**Cost.** None was seen. A node that stands aside goes on with its own trials.
