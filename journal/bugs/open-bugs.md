# Open bugs

The README's known issues list them all. This page has what is known of the causes of those that were found while 0.4.0 was made. Most causes are from reading.

## A new token during a move stops the old region's deletes, while the tablet goes on searching it

Found by an independent test of the core: `tests/faults/access/new_token_stops_a_moving_tablets_deletes.py`.

crates/cloud/src/control/moves.rs, `follow_reassignment`, makes no `Move` if the secret has changed. That is deliberate, as the token may be another tablet's. But the tablet only notes the region as `unserved` (crates/sync/src/download.rs, `take_reply`), and still searches it.

## The C library refuses a capture whose payload HTTP takes, since it counts escapes and white space

Found by an independent test of clients and files: `tests/faults/clients/c_library_counts_escapes_in_payloads.py`.

bindings/c/src/requests.rs `KeyAndPayload` passes a `RawValue` on, where local/src/routes.rs uses `cellsync_server::Payload`.

## One tablet that is given a new token makes an interrupted bulk enrolment lose all its other tokens

Found by an independent test of clients and files: `tests/faults/clients/one_replaced_token_loses_a_whole_enrolment.py`.

crates/cloud/src/control/devices.rs `Control::enroll` returns Conflict for the one retired secret, and http/devices.rs `enroll` (`edits(&control)?`) fails the whole repeat.

## A Python app aborts at its exit if a daemon thread is in a sync's `progress`

Found by an independent test of clients and files: `tests/faults/clients/python_aborts_at_exit_during_a_sync.py`.

By reading: bindings/python/src/sync.rs `sync` calls Python (`watch.call1`) inside `thread::scope`, whose `catch_unwind` catches the forced unwind of `pthread_exit`.

## A refused reassignment with `drop_first` or `first` takes effect when it is repeated with its Idempotency-Key

Found by an independent test of clients and files: `tests/faults/clients/refused_reassignment_takes_effect_when_repeated.py`.

crates/cloud/src/http/devices.rs `reassign` runs `edits(access.control())?` before `once_unkept`, so the refusal gets no verdict. `enroll` builds the token from the device's present regions.

Part of that has since been mended, and the script's output names the cases that are left.

## A cut of under a second between two nodes keeps a delete from idle tablets for up to a minute

Found by an independent test of the core: `tests/faults/cloud/brief_cut_between_nodes_delays_deletes.py`.

crates/cloud/src/node/upkeep/news.rs, `tell_writers`, calls `take_news()` first, and throws the news away while `writer(region)` is this node, as it is while B is suspect. B never had a doubt, so `is_sole_writer` holds and it doesn't look at its log. By reading, only the minutely `keep_up_epochs` then does.

## The audit lacks a `reassign` that only adds `--drop-first` or `--first`, and `--region` misses a region's tablets

Found by an independent test of the operator's tools: `tests/faults/operations/audit_misses_some_reassignments.py`.

cloud/src/node/audit.rs `control_events` has no event for `Edit::Move` or `Edit::FirstFilter`, and names only a device's new first region, by which cli/src/audit.rs filters.

## A backup and restore forget that the authority was exposed

Found by an independent test of the first fixes: `tests/faults/operations/backup_forgets_that_the_authority_was_exposed.py`.

backup/mod.rs `Copier::everything` and the restore copy `tls/authority`, but not `tls/exposed`.

## One flipped bit in the lost store's newest `control/floors/N` stops even `restore --lost-store --accept-loss`

Found by an independent test of the operator's tools: `tests/faults/operations/damaged_floor_stops_a_restore_that_accepts_loss.py`.

store/src/log/fork.rs `last_common_slot` and `compare` pass on `other.floor()`'s error, and restore/lost_store.rs `examine_control` doesn't take it for a loss. Lead: use the lowest listed slot.

## A lost certificate authority is silently made anew, and the next backup destroys the last copy of the real one

Found by an independent test of the operator's tools: `tests/faults/operations/lost_authority_is_replaced_in_the_backup_too.py`.

cloud/src/serve/tls.rs `Identity::private` uses `get_or_create`, even with another ca.pem in its cache. node/verify.rs accepts no authority. node/backup/mod.rs `everything` takes `changed_note(AUTHORITY)` over a sound one. Lead: log the authority's digest, and never replace a backup's.

## A node with a new `CELLSYNC_ADMIN_KEY` refuses its own key for other nodes' regions, and theirs for its own

Found by an independent test of the operator's tools: `tests/faults/operations/new_startup_key_breaks_both_keys.py`.

cloud/src/control/keys.rs `role` knows only the judging node's `startup_key`, and a relayed request is judged again at the writer.

## Putting the lost objects back undoes the revocations that the closed cloud has confirmed

Found by an independent test of the operator's tools: `tests/faults/operations/putting_objects_back_undoes_a_revocation.py`.

cloud/src/http/auth.rs `is_recovery` lets a revocation append to the shortened control log, under a lost slot's number. Once that is overwritten, nothing reports the loss. Lead: keep a closed cloud's revocations apart from the log, and log them when it opens.

## After `restore --lost-store`, the status calls every tablet never seen, and a finished wipe still to come

Found by an independent test of the operator's tools: `tests/faults/operations/restore_forgets_what_tablets_reported.py`.

Neither node/backup/mod.rs `everything` nor restore/lost_store.rs `carry_over` takes `health/`.

## After the restore of a snapshot that took a write, the audit lacks who revoked, wiped and deleted

Found by an independent test of the operator's tools: `tests/faults/operations/restore_of_a_snapshot_empties_the_later_audit.py`.

restore/lost_store.rs takes nothing from the lost `audit/`, and merged or salvaged writes lose their authors.

## A region whose tablets were enrolled ahead shares its captures, though the collection says `hold`

Found by an independent test of the operator's tools: `tests/faults/operations/waiting_region_misses_the_default_hold.py`.

cloud/src/node/restore/mod.rs `jump_versions` gives an unnamed region a slot, and a poll publishes it. region/src/retention.rs `collect` later logs `Op::Pad`, which clears `is_new` in state.rs `apply_op`. `Write::FirstSettings` then does nothing. Lead: a pad keeps `is_new`.

## Burst of photos turns common words off

Found by an independent test of the first fixes: `tests/faults/queries/burst_of_photos_turns_common_words_off.py`.

crates/index/src/words/nearness.rs DistanceScale::of lost its floor, so all outside the burst is past EDGE_OF_LIFT.

Part of that has since been mended, and the script's output names the cases that are left.

## Comma or point after a code hides it

Found by an independent test of the first fixes: `tests/faults/queries/comma_or_point_after_a_code_hides_it.py`.

crates/index/src/words/decimals.rs second_reading needs 3+ digits on both sides of a comma, or a letter right before 3+ digits. Otherwise Split::fill makes one piece of both numbers. NFKD first turns the Chinese comma into an ASCII one.

Part of that has since been mended, and the script's output names the cases that are left.

## Common word brings in far records beside a twin

Found by an independent test of the first fixes: `tests/faults/queries/common_word_brings_in_far_records_beside_a_twin.py`.

crates/index/src/words/nearness.rs DistanceScale::of measures from the one nearest record, so one outlier puts unrelated records within EDGE_OF_LIFT.

## Radicals break a chinese word

Found by an independent test of the first fixes: `tests/faults/queries/radicals_break_a_chinese_word.py`.

crates/index/src/words/fold.rs with_symbols_apart parts every OtherSymbol, radicals included, before NFKD.

Part of that has since been mended, and the script's output names the cases that are left.

## Zero width space breaks a code

Found by an independent test of the first fixes: `tests/faults/queries/zero_width_space_breaks_a_code.py`.

crates/index/src/words/split.rs is_one_word: an InvisibleSpace parts a word (on purpose), with no second, joined reading.

Part of that has since been mended, and the script's output names the cases that are left.

## Near-copies at the centre of a wide leaf get 0.8, and aren't found by their own vectors

Found by an independent test of the first fixes: `tests/faults/recall/near_copies_at_the_centre_of_a_wide_leaf_are_missed.py`.

in `crates/index/src/leaves/query.rs`, `PreparedQuery::distance` measures a centroid that isn't tight with the query rounded to bytes, and that distance is every code's `offset`. A code's error (`search/blocks.rs`, `WithinLimit::take`) is `scale * terms.error`, which goes to zero for a row next to the centroid, while the rounding doesn't. `least_distance` allows for the rounding, but the rows' bounds don't. So the leaf is scanned and the row dropped. The exhaustive rule has the same flaw, so calibration sees little of it.

## A node of 0.3.0 publishes a region's deletion, and deleted captures return

Found by an independent test of the first fixes: `tests/faults/tablet/old_node_publishes_a_deletion_and_revives_captures.py`.

`Timestamps::of_whole_region` logs the backlog's low time if `Cluster::is_of_one_release`, and relies on the new `stamp_cleared` to keep the higher deletes. 0.3.0's publisher drops them. The guard sees only live nodes, so raising the version won't fix this script. Until it is raised, the guard is true even beside a live 0.3.0 node (2 of 8 regions).

## Moves without drop_first take a tablet's regions before it has the new

Found by an independent test of the first fixes: `tests/faults/tablet/plain_moves_empty_a_tablet.py`.

`standing.drop_first |= holds_region && next == Unassigned` (cloud/src/http/sync.rs, `answer`) drops *all* old regions when one is unserved, also b, which is still served. It also fires for a new token with no move under way; the journal admits only a token replaced *during* a move. `Control::keeping_moves` leaves no way to take `drop_first` back.

Part of that has since been mended, and the script's output names the cases that are left.

## A seeded image refuses adds and deletes offline

Found by an independent test of the first fixes: `tests/faults/tablet/seeded_image_refuses_writes_offline.py`.

`Table::writes_to` is unknown until a survey, since the token doesn't name the write regions. The control copies another tablet's capture.

## After 200 opens, an open with one sync of 10 KB never uploads

Found by an independent test of the first fixes: `tests/faults/tablet/survey_never_fits_a_short_open.py`.

each open's survey asks about every stream of the week (sync/src/survey.rs, `survey`), and its progress is only in memory. `Uploads::fitting` cuts it in thirds, each with a request's overhead. The control has 20 opens.

## With no test

- A running node that is just behind a gap in a region's log can give stale reads for 15 minutes, and misses a gap of several slots until it opens the log again.
- On a bucket, an object with an odd name among a log's slots probably stops that log. That came with the search for gaps.
- A drill still runs on a live store whose nodes are all stopped. The feed of a restored copy that lacks an upload answers 500.
- A lost tablet that had never synced still beats its replacement.
- Cursors, groups and a tablet's hiding of records [rest on 64-bit hashes](../records-that-collide.md#what-is-still-open).
- An `--ids` file still shifts if its heading looks like an id and its last id is missing.
- In Kotlin, a call after `close()` throws `IllegalStateException`, and not `Closed`.
- After `--accept-loss`, a resend by a tablet of 0.2.0 undoes a delete. A test in `crates/cloud/tests/node/restore/snapshots.rs` still asserts that.
- Four kinds of [near-tie](../near-ties.md) could be mended, and have no test of 0.95.
- An upgrade can [double a capture or never send it](../converting-a-folder.md), and a tablet of 0.2.0 whose receipts are lost gets no more deletes.

## Seen once

- A feed export with a corrected capture can't be imported, nor can an empty export. A revoked name enrols again without `replace`.
- `import` skips a Parquet part whose name starts with `_`, ignores `--first-id 0` beside ids, turns `bool8` into numbers, and takes a line with `id` twice.
- Losing all of `audit/` passes `verify`. A backup into its own store is left marked as unfinished. A key named `..` can't be revoked by name.
- Two copies of one refused patch got 404 and 409. A tablet lost a region after a move away and back, and a kill, among nodes of two releases.
- A lost slot among a region's editions now fails its reads and `/v1/status`, where 0.3.0 went on. Mending left 4 of 20 damaged blobs, which may be unused.

## Leads from reading

- A restore's check of itself compares counts of faults, so a mended fault could hide a new one. Spawned tasks may write on after a claim has lapsed. `backup` doesn't copy `restore-drill`.
- A node of 0.3.0 drops `Move.slot`, so a later move may inherit an earlier one's time.
- The repair in `Transaction::commit` skips `spare_failed_files`, which `commit_upkeep` calls.

## Tests that have become weaker

Independent readers found that these replacements let more through than the tests before them. Each must be made as strict again.

| Where | What it lets through |
| --- | --- |
| `crates/sim/src/run/races.rs` | With wrong calendars, a lift over all that is logged is required only if the writer's is behind, or its folder has never synced. |
| That file, and `crates/sim/src/tablet/workload.rs` | "Only a sync can tell" and `Conflict`, on any incomplete tablet. |
| `crates/sim/src/tablet/{checks,faults}.rs` | Any `get` or page of a list may fail after damage to an index, and from when a passing read error is set up. |
| `crates/sim/src/admin/mod.rs` | A 409 for the store's format, even after the switch. |
| `crates/sim/src/pages.rs` | An own capture that has left a region which is still searched may be shown again, or not. |
| `a_large_add_over_promoted_captures…` | The add is now refused, so its race with a search never happens. |
| `crates/cloud/tests/node/promotions.rs` | The notes of what was read, which nodes of 0.3.0 still use, have lost three tests. |
| `crates/cloud/tests/node/restore/lost_time.rs` | A refusal at every point of the kill. |
| `crates/cloud/tests/node/storage/absence.rs` | It no longer checks that a clean bucket starts. |
| `crates/index/tests/search/{main,drift}.rs` | Two limits on the codes that are scanned now apply to tighter clusters. |
