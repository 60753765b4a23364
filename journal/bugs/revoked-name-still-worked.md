# After a restore, revoking a key's name left one of its keys working

**How it showed.** An independent tester of the operator's tools made a key of one name in both histories, restored, and revoked that name. One key still worked.

**Cause.** A restore takes in the lost store's keys whatever their names, and a revocation ended the first key that it found.

**Fix.** It ends every key of that name. One that comes before `restore` has run names its subject, so the lost store's key arrives revoked.

**Test.** `revoking_a_name_ends_the_lost_stores_key_of_that_name_too`. The tester's script failed before.

**Cost.** A revocation by name takes a slot even if it changes nothing.
