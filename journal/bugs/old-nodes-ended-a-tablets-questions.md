# One sync at a node of 0.4.0 ended a tablet's questions

**Found by** an independent test of mixed releases.

**How it showed.** An upgraded tablet whose first sync reached such a node lacked five live held captures for good. Another didn't ask for its conflicts again until its next write.

**Cause.** A 404 or a refused token was saved as "not held". And only an upload's reply or a survey took up a check that was put off.

**Fix.** Both questions are put off in memory, and each call of `sync` takes them up, as does the hourly survey. The adds in doubt don't expire meanwhile.

**An option that lost,** on paper: asking again as soon as any reply comes from a newer node. A sync whose polls reach a new node and whose uploads reach an old one would never end.

**Tests.** `one_sync_at_an_old_node_settles_doubts.py` and `check_put_off_by_an_old_node_waits_for_a_write.py`, in `tests/faults/upgrade`.

**Cost.** While a question is open, each sync at an old node asks it once. Until a newer node answers, such a region's ended and promoted adds keep their originals on the tablet.
