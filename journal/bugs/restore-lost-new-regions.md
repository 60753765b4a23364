# A restore lost the regions that were made or remade after the backup

**How it showed.** Such regions answered 404, came back in the wrong mode, and began again at version 1, which forked a seeded tablet.

**Cause.** The restore made a region only to replay uploads, and wrote the settings before it repeated a deletion.

**Fix.** Every region of the lost store is made, with its settings logged before its tablets are let in. Settings and deletions are
[replayed in order](carrying-a-lost-history.md), and an upsert that made a deleted region again still does that.

**Test.** `regions_that_were_made_or_remade_since_the_backup_keep_their_settings_and_versions`.

**Cost.** None that I saw.
