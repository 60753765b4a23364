# Promoting a capture that a restore carried over shared its replacement

**Found by** an independent test of [the fix for late captures](promotion-shared-the-capture-that-came-first.md). Release 0.3.0 does the same.

**How it showed.** A tablet of 0.2.0 captures a key, an older snapshot is put back, and a replacement captures the key there. `restore --lost-store` adds the first capture to the end of the feed.
A job that chose it shared the replacement's, which it may have rejected.

**Cause.** `Wanted::may_be_in` and `Wanted::in_run` in `crates/region/src/live_captures.rs` leave out the adds that a restore has logged without their whole effect, so none counts as the last before a cursor.

**A wrong guess.** Counting them made the script pass. But then the feed's last cursor no longer promoted a snapshot's live capture after a restore, which two tests require. The two requests are the same.

**Fix.** A promotion names the capture by [its order](../naming-a-capture.md). Python does so for the ids of the page that a loop is at. A request with only a cursor [now skips the id](promotion-by-cursor.md).

**Test.** `tests/faults/clients/promotion_of_an_overtaken_capture_shares_its_replacement.py`, which now promotes by order, and also requires that the replacement's order promotes it.
