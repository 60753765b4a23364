# Promoting a capture that a restore carried over shares its replacement

**Found by** an independent test of [the fix for late captures](promotion-shared-the-capture-that-came-first.md). Release 0.3.0 does the same.

**How it shows.** A tablet of 0.2.0 captures a key, an older snapshot is put back, and a replacement captures the key there. `restore --lost-store` adds the first capture to the end of the feed.
A job that chooses it shares the replacement's, which it may have rejected.

**Cause.** `Wanted::may_be_in` and `Wanted::in_run` in `crates/region/src/live_captures.rs` leave out the adds that a restore has logged without their whole effect, so none counts as the last before a cursor.

**What was tried.** Counting them made the script pass. But then the feed's last cursor no longer promoted a snapshot's live capture after a restore.
`a_lost_shared_capture_ends_no_newer_held_one_with_its_key` and `what_a_snapshot_takes_before_it_is_restored_comes_after_all_that_is_carried_over` require that, and both failed, so it was undone.
The two requests are the same, so a cure needs a promotion that names the capture itself, as does [the opposite bug](open-commands-cannot-promote-a-followed-capture.md).

**Test.** `tests/faults/clients/promotion_of_an_overtaken_capture_shares_its_replacement.py` is expected to fail.
