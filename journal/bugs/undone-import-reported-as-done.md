# An import that had been undone was reported as done

**How it showed.** An independent tester of the clients stopped an import with Ctrl-C, rolled it back, and imported another file with some of the same ids. The first file's import then exited 0, and wrote nothing.

**Cause.** A refused import asks again under the request ids that killed runs left behind. It took that old answer for a success, whatever had happened since.

**Fix.** It takes the old answer only if a preview shows that the region still has every row. Otherwise the refusal stands.

**Test.** `an_unanswered_import_that_was_undone_is_not_taken_for_done`.

**Cost.** One preview, for an import that is run again after a kill.
