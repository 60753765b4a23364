# An old snapshot's failed pages make a sound index pass for damaged

**Found by** the simulator's seed 411429, on b21ae87a. Seed 410477 looks the same, but its trace doesn't confirm the cause.

**How it shows.** Mapped pages fail once during a download. The tablet reads them again and answers as complete. It then says `complete: false` with no new fault, until upkeep has run a repair that it doesn't need. Its counts are right meanwhile.

**Cause.** The download holds a snapshot from before the failure, whose pages stay zeros. `Index::read_again` gives only the newest snapshot new mappings, and both still share `Records::is_damaged`. When the download reads its zeros, it sets that flag for both. A debugger showed that call in `Placement::new`, after a clean scrub.

**Lead.** `read_again` could give the newest snapshot a flag of its own whenever it has mapped a file anew. No fix has been tried. The flag is also how real damage that a search meets gets repaired, so a mistake there would be worse than this bug, which errs on the safe side.

**Test.** `zeros_that_only_an_old_snapshot_has_leave_the_newest_one_sound`, which is expected to fail.
