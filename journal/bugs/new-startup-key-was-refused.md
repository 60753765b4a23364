# A new start-up key was refused in some regions

**How it showed.** An independent test of the operator's tools found it in 0.3.0: with a new `CELLSYNC_ADMIN_KEY` on one of two nodes, each node refused its own key for the other's regions.

**Cause.** A relayed request was judged again by the writer's start-up key.

**Fix.** A node serves a request itself if the writer answers 401. It checks the key afresh, as for any request.

**Test.** `tests/faults/operations/new_startup_key_breaks_both_keys.py`.

**Cost.** Such writes race with the writer's, and so are slower.
