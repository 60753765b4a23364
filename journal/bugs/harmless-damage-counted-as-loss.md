# A damaged note made a restore overrule tablets' writes

**How it showed.** An independent test of the first fixes of 0.4.0: a flipped bit under `requests/` or `audit/` needed `--accept-loss`, whose floor of time then beat an offline correction.

**Cause.** Every fault that was left after mending counted as lost records.

**Fix.** Faults of the audit and of notes are listed, and are no loss.

**Test.** `tests/faults/restore/harmless_damage_*.py`.

**Cost.** None. The bug was never released.
