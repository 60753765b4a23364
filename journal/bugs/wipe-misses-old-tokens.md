# A wipe reported success and never reached a tablet with an old token

**How it showed.** A tablet kept its records if its token had been replaced five times, or under 0.1.0, or between a backup and a
restore. The status could also say that the order was sent, when only another tablet of that name had had it.

**Cause.** The control log kept a name's last four tokens, and 0.1.0 kept none. A restore took over only the lost history's tokens that
had a wipe. The status compared times, and not tokens.

**Fix.** Every retired token is kept, and a restore takes over all of them, with both histories' regions to upload to. The status
speaks of the name's last token, and says so if only an earlier one has had the order.

Tokens that are already forgotten can't be recovered: the control log keeps 30 days, and a token is usually older. So a wipe also
covers any unknown token of that name and collection. Alone, that would be dangerous. After a restore from an old backup, a healthy
tablet's newer token is unknown too, and a wipe would erase captures that only it still has. So a token that is issued in store
format 3, where no node forgets, ends in a mark, and an unknown token with the mark is only refused.

**That mark was not enough.** An independent tester of the operator's tools wiped a tablet in an upgraded store's first day, took a backup, and enrolled its replacement under the same name. That token had no mark, as the format was
still 2, so after `restore --accept-loss` the replacement was wiped, with the only copies of 20 captures. A token now has the mark whenever no old node runs. Beside one it can't, as that would answer a repeat with the unmarked token.
So `restore --accept-loss` of a backup in an earlier format also limits wipes to known tokens, for good. At first it only
stripped the backup's own wipes, and a second tester showed that repeating one erased the replacement after all. `a_backups_wipe_spares_the_tablet_that_has_got_its_name_since` tests both.

**What remains.** An unmarked replacement that polls such a backup before `restore` has run is still wiped. After a restore without the lost store, a token that was issued after the backup [couldn't be wiped until 0.4.0](wipe-missed-a-token-from-after-the-backup.md).

**Tests.** `a_wipe_reaches_every_earlier_token_and_the_status_speaks_of_the_last`, `a_wipe_reaches_a_token_that_an_older_release_forgot`
and `a_restore_takes_over_every_token_and_region_of_a_device`.

**Cost.** 17 bytes of the control log's state for each replaced token. A secret has 224 random bits instead of 256. Health records have an
appended field. A restore that takes over retired tokens needs store format 2.

**An old node forgot that limit.** Reading the code showed that it was a field which a checkpoint of c35b7ec drops. With that release's binary, a wipe after the upgrade then erased a replacement again. It is now a revoked key with a reserved hash, which every release keeps, and which a restore carries over like any other.
An old node's audit may list that as a revoked key of the restore. The test is `a_checkpoint_of_an_earlier_release_keeps_that_tokens_may_be_lacking`.

The replacement that polls before `restore` can't be spared. Its token has the same form as one that an old release has forgotten, and a snapshot has the same bytes as the live store had, where that token must be wiped.
`so_it_does_before_the_restore_if_that_was_enrolled_beside_an_old_node` is expected to fail.
