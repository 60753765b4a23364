# A lost edition forked a tablet whose region had been made again

**Found by** an independent test of operations.

**How it showed.** While a tablet was offline, the edition of its version was lost, and its region was deleted and loaded again. It then got `Forked` for good, and kept the deleted records.

**Cause.** [The check of its witness](lost-edition-forked-tablets.md) used the rule for rollbacks and bundles, which refuses a version from before a deletion.

**Fix.** The witness only has to show that the version is of this log, so that check ignores deletions. It still refuses a version that a restore has jumped over.

**Test.** `tests/faults/operations/lost_edition_forks_a_tablet_of_a_remade_region.py`.

**Cost.** None.
