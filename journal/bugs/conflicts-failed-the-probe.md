# A few conflicts made a node call a sound bucket unsafe

**How it showed.** An independent test of the cloud found it in 0.3.0: when S3 answered 409 to all four racing probes, the node refused to start.

**Cause.** A conflict reads as a lost race, so nothing was stored, and the last create, which must lose, won.

**Fix.** If no racer has won, the probe makes sure that the name is taken before its last create.

**Test.** `tests/faults/cloud/conflicts_fail_the_probe_of_the_store.py`.

**Cost.** None.
