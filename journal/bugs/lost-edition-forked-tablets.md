# A lost edition forked tablets for good

**How it showed.** An independent test of the back office found it in 0.3.0: with the newest edition gone, a tablet that had its version got `Forked` at every sync, and kept a deleted record.

**Cause.** The log was published again under other manifests, and a version that was never published passed for one of another history.

**Fix.** The log decides, as it is the truth. If the tablet's signed witness names a kept slot of this log, and the kept slots up to there have led to its version, it is sent to the newest version by comparison, with all its receipts.

**Test.** `only_a_witness_of_the_log_vouches_for_a_version_that_is_not_published`, and `tests/faults/office/lost_edition_forks_tablets.py`.

**Cost.** A tablet of 0.2.0 has no witness, and [stays forked](lost-edition-forks-an-old-tablet.md). A tablet that comes from a lost history which no witness can prove any more is now brought in step, without a report, if the number of its version is among those of the kept slots.

An independent test of this fix found that a tablet refuses a step to another manifest of its own version, so that it stayed stuck until the next write. The node now logs an empty version first. See `tests/faults/cloud/damaged_edition_of_an_import_fails_every_sync.py`.
