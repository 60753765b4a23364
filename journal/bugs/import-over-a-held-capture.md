# An import overwrote a held capture unasked

**What went wrong.** An independent test of the back office imported an old export of the feed without `--overwrite`. It ended a newer correction, and the dry run had counted no change.

**The cause.** The check looked only at records.

**The fix.** It also looks for live held captures, as a promotion does, and again in its commit for those that came meanwhile. The preview counts them as changed.

**The tests.** `a_capture_is_live_unless_an_upsert_or_an_import_that_still_holds_has_overwritten_it`.

**What it costs, and what is left.** An import into a region with held captures reads its parts once more. The cloud can't guard a capture that was acknowledged and has been erased.
