# An upgrade held deletes up behind all of a tablet's receipts

**Found by** an independent test of the fixes of the order of writes.

**How it showed.** The back office had deleted one capture of a tablet of 0.3.0. After its upgrade, with 6,000 shared captures, one delete took 27 syncs of 10 KB in place of one. With 60,000 and a full disk, eight syncs didn't bring it.

**Cause.** Any capture that the cloud had ended made the first open read all receipts again, and no version is installed before its receipts.

**Fix.** That was undone. It harmed plain use, while the bug that it mended takes a promotion that is rolled back, and is in 0.3.0 too.

**Tests.** `upgrade_holds_deletes_behind_all_receipts.py` and `upgraded_tablet_gets_no_delete_on_a_full_disk.py` in `tests/faults/upgrade`.

**Cost.** [That bug](rollback-before-a-tablets-upgrade.md) was open again, until tablets asked the cloud first.
