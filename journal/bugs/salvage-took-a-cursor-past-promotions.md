# A salvaged region took a cursor past undone promotions

**How it showed.** [The fix for grafts](cursor-hid-undone-promotions.md) left it: if the snapshot had been written to, a job's saved cursor still passed captures whose promotions the restore had undone.

**Cause.** Only a graft logs the lost time that tells such cursors apart.

**Fix.** A salvage that undoes a promotion logs a lost time of no slots.

**Test.** `a_snapshot_that_was_written_to_refuses_a_cursor_past_an_undone_promotion`.

**Cost.** One search of the log, and one slot. A node of 0.3.0 reads the slot, and still takes the cursor.
