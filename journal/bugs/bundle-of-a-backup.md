# A backup's bundle forked the tablet that it seeded

**Found by** an independent test of operations.

**How it showed.** A node on a backup that was not restored made a bundle. The seeded tablet then got "lost history" from the live cloud for good, and kept deleted records.

**Cause.** Such a node publishes its log by itself, and so makes versions that the live cloud never has. Only a drill's copy and a closed cloud refused a bundle.

**Fix.** A backup refuses it too, with 503 and `restore_needed`, until its restore.

**Tests.** `a_backup_makes_no_bundle_until_its_restore`, and `tests/faults/operations/bundle_of_a_backup_forks_a_live_tablet.py`. The script has to get ahead of a publish, so it is run by hand.

**Cost.** None. An export of a backup still works.
