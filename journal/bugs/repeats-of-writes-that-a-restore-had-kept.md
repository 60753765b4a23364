# The manual's repeats undid deletes, as nothing said what the restore had kept

**Found by** independent tests of the operator's tools.

**How it showed.** An upsert that a backup had copied while it ran was repeated, and so was one in a slot that had been given up. Each brought a deleted record back.

**Cause.** The [names of what to leave out](repeats-after-a-restore-undid-later-writes.md) covered only the slots that were carried over from an old store. For where the lost writes begin, the operator had to go by the clock or by a slot's number.
And a slot that is given up was called lost even if it had been published, with no word of the writes behind it.

**Fix.** A line with the cause `kept` gives the version up to which the restored store has every write. With an old store that is where the two logs part, so each run prints the same.
A slot that is given up counts as an import of unknown ids, just after the published version. The same fold over the later slots then names the ids that were deleted or captured since. A published slot is said to lose no record.

**What was not done.** A plain `--accept-loss` prints no such line. A snapshot that has served has given the lost writes' versions to others, so the line could leave a lost write out. Those steps repeat deletes too, which makes a needless repeat harmless.

**What is left.** Only the run that gives up a slot names it and its lines. If that run is interrupted, the slot's number is only in its log.

**Tests.** `giving_up_a_slot_repeats_its_upsert_over_a_delete.py` and `write_during_a_backup_is_repeated_over_its_delete.py` in `tests/faults/repairs`, and `crates/cloud/tests/node/restore/rewrites.rs`. The simulator compares a second restore's lines with the first's.

**Cost.** One more line for each region.
