# A restore logged an old patch once more, at its end

**How it showed.** An independent test of the fixes found it. The patch landed on a later correction, and with a tablet of 0.2.0 a deleted record came back.

**Cause.** [An attempt to carry repeats over](whole-restore-drops-a-repeat.md) gave them no origin, so they passed for the snapshot's own writes.

**Fix.** That attempt was undone. A salvaged repeat now has its origin.

**Test.** `tests/faults/office/salvaged_repeat_revives_a_deleted_record.py` and `salvaged_repeat_undoes_a_later_correction.py`.

**Cost.** None.
