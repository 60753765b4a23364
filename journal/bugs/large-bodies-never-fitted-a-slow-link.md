# An import or a large upsert never ended on a slow link

**How it showed.** An independent test of clients found it. At 4 Mbit/s, `cellsync import` sent 100 MB over and over. At 16 Mbit/s, Python's upsert of 6,000 records failed on each of its eight attempts.

**Cause.** Both clients gave a whole body a fixed time, whether or not it was moving. The command gave each of twelve parts 120 s. urllib3 sends under the timeout for connecting, which was 5 s.

**Fix.** The command counts its 120 s from when a body last moved. [A first fix](checks-of-health-misjudged-uploads.md) was worse. Python sends a body in pieces, each of which has as long as a silent node does.

**Test.** `a_large_body_that_takes_minutes_to_reach_a_live_node_is_sent_once`, `tests/faults/clients/import_never_ends_on_a_slow_link.py` and `python_upsert_never_fits_a_slow_link.py`.

**Cost.** With a large body, Python leaves an unreachable node after 15 s in place of 5.
