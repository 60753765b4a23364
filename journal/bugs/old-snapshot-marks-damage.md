# An old snapshot's failed pages made a sound index pass for damaged

**Found by** the simulator's seed 411429, on b21ae87a.

**How it showed.** Mapped pages failed once during a download. The tablet read them again and answered as complete. It then said `complete: false` with no new fault, until upkeep had run a repair that it didn't need.

**Cause.** The download held a snapshot from before the failure, whose pages stay zeros. `Index::read_again` gives only the newest snapshot new mappings, but both share `Records::is_damaged`. When the download read its zeros, it set that flag for both.

**Fix.** `note_damage` does nothing in a snapshot that has lost pages. That snapshot counts as damaged anyway, and `read_again` checks every blob of the failed files. The first idea, a new flag for the newest snapshot, would have lost what older snapshots rightly report.

**Test.** `zeros_that_only_an_old_snapshot_has_leave_the_newest_one_sound`.

**Cost.** Real damage in another file, which only such a snapshot meets, waits for the next read or scrub that meets it.
