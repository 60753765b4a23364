# A kill while seeding took a whole tablet's version away

**How it showed.** A tablet that held one version was killed while it installed a newer bundle. It then named no version, and said `complete: false`.

**Cause.** The ledger noted the bundle's version before the install, and only an error undid that.

**Fix.** Seeding now stages an empty list of receipts, as a sync stages its own, so recovery keeps or drops the note together with the commit. That is sound now that a bundle shows that there are no receipts.

**Test.** `a_kill_at_any_point_of_seeding_leaves_one_of_the_two_versions`.

**Cost.** None. A folder that an earlier release left in that state searches only its captures until the next seeding or sync, as it can't be told from one whose index has gone back.
