# An import that had been undone said that it took effect

**How it showed.** One run of CI: after a killed import and its region's deletion, the same command answered "this request took effect already", and not that it would overwrite.

**Cause.** The command asks what became of its unanswered request, and checked that the records are still there only if that succeeded. It gets a 409 if its version isn't kept, probably because the deletion was published together with it. That race was read, and not staged.

**Fix.** It makes the same check after a 409.

**Test.** `an_unanswered_import_that_was_undone_is_not_taken_for_done`, which meets the race only now and then.

**Cost.** None.
