# A blind delete is not listed if its folder never asks

**Found by** reading the code, while [two adds were made to need no asking](../clashing-adds.md).

**How it shows.** A lost tablet deletes a key that its replacement has captured, and is cut off for good just after that upload. The capture ends, and nothing is listed.

**Cause.** The log is the same for a blind delete as for a knowing one. Only the folder knows which slot it had accounted for, and it says so only in its check.

**Lead.** An upload of deletes could carry that slot, for the log to keep. That is untried, and wouldn't help the tablets of earlier releases.

**Test,** expected to fail: `tests/faults/writes/cut_off_tablets_delete_is_never_listed.py`.
