# Bugs

Each has how it showed, its cause, its fix, its test and what the fix cost.

## A tablet's own writes

- [Shared captures were evicted as if they were held](evicted-as-held.md)
- [An add was lifted above its own delete](lifted-above-its-own-delete.md)
- [A lifted delete ended its own correction](lifted-delete-ended-its-correction.md)
- [A stray bit was taken for a lost batch](stray-bit-taken-for-a-lost-batch.md)
- [A delete whose file was missing stopped hiding its record, or was never sent](absent-delete-was-undone.md)
- [An add waited for the whole index of captures to be built again](add-behind-a-rebuild.md)
- [A deleted capture was searched for good after two outages of its log file](add-in-doubt-missed-its-delete.md)
- [An add waited for an earlier add that had been given up](add-waited-for-nothing.md)
- [A CSV row of blank cells gave every later id the next row's vector](blank-row-shifted-ids.md)
- [A node's bounds added up to more than its memory](bounds-beyond-the-memory.md)
- [Other users could read the records in a node's cache](cache-open-to-others.md)
- [`get` mixed the captures of two copies of a tablet](capture-replaced-by-another-copy.md)
- [On a full disk a tablet searched only its newest captures](captures-beyond-the-memtable.md)
- [A capture that a restore had carried over was logged again, and undid its delete](carried-capture-was-logged-again.md)
- [A capture that the cloud had confirmed was pending again](confirmed-was-pending-again.md)
- [A torn ledger and one bad sector brought deleted captures back](copies-in-one-sector.md)
- [A copy of a log became a former region](copy-of-a-log-became-a-region.md)
- [A node often failed to start on MinIO](create-on-a-closed-connection.md)
- [Queries of bounded or sparse small dimensions missed their neighbours](crowded-dimensions.md)
- [One flipped bit undid a delete](damaged-delete.md)
- [A delete skipped a former region if the new one had the id too](delete-in-two-regions.md)
- [A delete missed a former region that the folder knew too little of](delete-missed-a-former-region.md)
- [A delete missed a region that the tablet didn't know yet, or had only read](delete-missed-a-new-region.md)
- [A tablet's delete made a deleted region exist again](delete-revived-a-region.md)
- [A deleted region's captures were back in its feed after a restore](deleted-regions-feed-came-back.md)
- [A destroyed write counted as out of reach again](destroyed-write-awaited-again.md)
- [A ledger that went back, or was lost, never sent the writes that uploads had stepped over](disk-from-before-a-step-over.md)
- [A capture was lost after two outages of its log file](doubt-outlived-a-step-over.md)
- [An earlier release lost captures in a folder that was recovering](downgrade-lost-captures.md)
- [A delete from before a restore came back in the next one](early-delete-came-back.md)
- [An empty Idempotency-Key made separate requests repeats](empty-idempotency-key.md)
- [The first record of an empty region kept a delete off a nearly full disk](empty-index-kept-a-delete-out.md)
- [An empty mount point passed for a log with no writes](empty-mount-point.md)
- [A tablet's export took the older of two captures](export-took-the-older-capture.md)
- [An export didn't warn of writes that an earlier open had missed](export-was-silent-on-absent-writes.md)
- [A moment of 404s had a node destroy confirmed data](false-404-destroyed-data.md)
- [A retry was called a conflict if its first try couldn't be read](false-conflict-on-a-read-error.md)
- [A late upload got past the fence](fence-had-gaps.md)
- [A few small dimensions were drowned by many huge ones](few-small-dimensions.md)
- [The fixed counts in a device's code](fixed-counts.md)
- [The CSV id `1.0` stayed `1.0` beside an id such as `12`](float-ids-among-integers.md)
- [Uploads stopped behind 256 streams that had no write left](forgotten-streams.md)
- [A tablet with no replica missed that the store had gone back](fork-unseen-without-a-replica.md)
- [Deletes never reached a former region whose folder was missing](former-log-missed-deletes.md)
- [A sync succeeded while a full disk kept captures from being logged again](full-disk-hid-owed-captures.md)
- [A gateway's refusal was taken for the cloud's](gateway-refusal-taken-for-the-clouds.md)
- [`get` denied a capture whose file was missing](get-denied-an-absent-capture.md)
- [`get` mixed two captures](get-of-two-captures.md)
- [After a store went back, a tablet asked about one stream at a time](going-back-one-stream-at-a-time.md)
- [A node that stood aside blamed the store](health-blamed-the-store.md)
- [A held capture hid the record that another copy of its tablet had shared](held-capture-hid-another-copys-record.md)
- [An import replaced a shared capture, though it was not to overwrite](import-overwrote-a-shared-capture.md)
- [Importing a region again mended none of its old codes](importing-again-mended-no-code.md)
- [An upgrade took a key's earlier capture for the one that was written off](inquiry-went-by-the-key.md)
- [A token that invented streams grew its archive of marks as fast as it could upload](invented-streams.md)
- [One cut kept a tablet on a slow node](kept-on-a-slow-node.md)
- [An add was dropped because its key had been used in a deleted region](key-of-a-deleted-region.md)
- [An unreadable add was lost if its key was deleted and added again](key-reused-while-unreadable.md)
- [A deleted capture showed after a kill, while its delete's files were missing](kill-hid-a-delete-from-the-ledger.md)
- [Records vanished from complete answers during a large add](large-add-hid-records.md)
- [A capture that was sent late displaced a newer held one](late-capture-displaced-a-newer.md)
- [Captures that were sent late kept a tablet polling](late-captures-kept-polls-short.md)
- [A capture arrived twice if the cloud logged its upload late](late-upload-doubled.md)
- [A write that came back undid a later one that was absent](later-write-was-absent.md)
- [Lowering `keep_captures` blocked adds for 25 s](letting-many-captures-go.md)
- [A list and a get left out captures that they failed to read](list-left-out-unloaded-captures.md)
- [A listing missed both a name that was replaced and its successor](listing-missed-both-names.md)
- [Commands took a login page for the cloud's answer](login-page-taken-for-success.md)
- [A filter on a 20-digit number matched its neighbours](long-integers-in-filters.md)
- [What `match` found depended on a payload's case](match-depended-on-case.md)
- [A search in the cloud was like a record that its version lacked](like-across-versions.md)
- [Payloads that differed in a long number counted as the same](long-numbers.md)
- [One misplaced string took 25 times its length](long-string-quoted-in-an-error.md)
- [The end of an outage withdrew the report of a real loss](loss-report-withdrawn.md)
- [One failed open of a log file was reported as lost writes](loss-reported-for-one-failed-open.md)
- [Missing objects passed for a history that never was](missing-objects-passed-for-no-history.md)
- [A missing segment let its name and its numbers be used again](missing-segments.md)
- [Near-ties at a score of zero were ranked by the codes' noise](near-ties-at-zero.md)
- [A disk with no free inodes kept the cloud's deletes out](no-inodes-kept-deletes-out.md)
- [A new region on a full disk kept a tablet from opening](no-room-for-a-folder.md)
- [An .npz file's boxes were imported in place of its embeddings](npz-imported-the-wrong-matrix.md)
- [Numbers and JSON were imported as text](numbers-and-json-imported-as-text.md)
- [Lists of numbers that NumPy had printed were imported as text](numpy-lists-imported-as-text.md)
- [Python changed some values in silence](numpy-values-changed.md)
- [A confirmed delete followed a moved tablet, and destroyed its correction](old-delete-ended-a-moved-correction.md)
- [A write that came back after weeks deleted a newer capture](old-delete-ended-a-new-capture.md)
- [A tablet of 0.1.0 showed one id twice after a rollback](old-tablet-showed-an-id-twice.md)
- [An open waited for the index of captures, at a low priority](an-open-waited-for-a-rebuild.md)
- [Overlapping uploads made a lost node slow to notice](overlap-made-replies-late.md)
- [A healthy cloud answered 503 to a write that many others had overtaken](overtaken-write-got-a-503.md)
- [A delete that a backup owed ended a later capture](owed-delete-ended-a-later-capture.md)
- [A tablet couldn't delete its capture once a region that it only reads had the id](own-delete-refused.md)
- [Read errors that passed destroyed both copies of a ledger](passing-errors-lost-the-ledger.md)
- [A read error that passed made a tablet give up intact captures](passing-read-errors.md)
- [`Cloud.patch` gave records each other's payloads if its ids were a set](patch-paired-a-set-with-payloads.md)
- [An unreadable capture stopped being pending after a week](pending-for-only-a-week.md)
- [The list of pending captures left out those that couldn't be read](pending-list-left-out-unreadable.md)
- [The status said `complete` after a search had missed a capture](status-missed-a-failed-read.md)
- [Each step of a sync waited for versions that it would not get](polls-waited-for-the-head.md)
- [A node once stopped publishing an import](publication-that-stopped.md)
- [A step finished with the receipts of another history](receipts-of-another-history.md)
- [A record stayed hidden behind a capture that was gone](record-stayed-hidden.md)
- [An add that came back undid a delete that the ledger hadn't seen](recovered-add-undid-an-unseen-delete.md)
- [One file that the system refused kept a tablet from opening](refused-files.md)
- [A change of working directory took a device from its folder](relative-folder.md)
- [A capture that was sent again undid a write to the restored store](resent-capture-undid-a-write.md)
- [Captures that were sent again before a restore took the backup's mode](resent-captures-changed-mode.md)
- [An add that was retried while it was absent arrived twice](retry-of-an-absent-add.md)
- [Writes that came back after an outage were neither synced nor checked for a torn call](returned-writes-not-synced.md)
- [Captures that came back during a request counted as confirmed](returned-writes-taken-for-confirmed.md)
- [A capture that a restore revived was a hit twice](revived-capture-was-a-hit-twice.md)
- [A second header line of numbers became a record](second-header-row.md)
- [Eight simulator seeds fail at release 0.2.0](seeds-that-fail-at-the-release.md)
- [A thin shell's probes missed its crowd](shell-probes-missed-the-crowd.md)
- [A second of read errors made a running tablet drop its sound records](short-outage-dropped-sound-records.md)
- [Two plot coordinates were imported in place of an embedding that NumPy had shortened](shortened-embedding-was-no-rival.md)
- [An add was dropped as a retry of a merely similar capture](similar-capture.md)
- [The simulator allowed more than the promises do](simulator-excuses.md)
- [A bit that flipped in a filter shard after its check hid matches](small-shard-flipped.md)
- [Two words missed their documents in a large sparse index](sparse-queries.md)
- [Stepping over an unreadable write lost an add or a delete](stepped-over-writes.md)
- [A stray file in `captures/` kept a tablet from opening](stray-file-among-the-logs.md)
- [Wrong calendars expired originals early or never, and stopped the daily check](tablet-clocks.md)
- [One far outlier made a scan take blocks in any order](threshold-beside-an-outlier.md)
- [Tiny values lost their neighbours under dot](tiny-values-under-dot.md)
- [A torn delete was reported as damage after an outage](torn-delete-taken-for-damage.md)
- [Two keys that read slowly held all of a node's exports](two-keys-held-every-export.md)
- [An import that had been undone was reported as done](undone-import-reported-as-done.md)
- [A running node of 0.1.0 that the others couldn't reach was shut out](unreachable-old-node-shut-out.md)
- [An upgrade took back writes that the older release had been right to forget](upgrade-took-back-sound-writes.md)
- [A CSV file whose first column held NumPy vectors was refused](wrapped-vector-taken-for-rows.md)
- [A change that was under way made a deleted region exist again, in its old mode](write-revived-a-deleted-region.md)
- [An upgrade didn't send captures that an older release had dropped in the middle of a stream](written-off-in-mid-stream.md)
- [An upgrade left out captures that had been written off over a week before](written-off-long-ago.md)
- [One flipped bit dropped a whole add of zero-padded vectors](zeros-taken-for-a-tear.md)
- [A copy lifted an add above the original's delete](lifted-by-a-copy.md)
- [A survey with old questions lifted a write that was logged](a-survey-with-old-questions.md)
- [A cut file of the journal and one bad sector revived deleted captures](journal-copies.md)
- [Four faults of the table of writes](table-of-writes-faults.md)

## Syncing, bundles and wipes

- [Read errors that lasted through an open cost hours of download](refused-reads-at-an-open.md)
- [`get` gave another region's record](get-gave-another-regions-record.md)
- [A bundle gave a version to a tablet that had forgotten its uploads](bundle-and-forgotten-uploads.md)
- [A bundle that had no room kept deletes from a full disk](bundle-blocked-deletes.md)
- [The bundle of a move was dropped](bundle-of-a-move-was-dropped.md)
- [A bundle from a restore drill took over a live tablet](bundle-of-a-drill.md)
- [A bundle that was resumed on another release was corrupt](bundle-resumed-on-another-release.md)
- [A sync went over its byte budget](byte-budget-overshot.md)
- [A failed commit forgot the damage that it had found](damage-found-by-a-failed-commit.md)
- [A damaged copy in a caching proxy stopped downloads for good](damaged-copy-in-a-proxy-stopped-downloads.md)
- [One region's long download kept another's deletes waiting](download-kept-another-region-waiting.md)
- [A download of overwrites went on after their rollback](download-of-rolled-back-overwrites.md)
- [An earlier release's bundle of a restore drill was still taken](earlier-bundle-of-a-drill.md)
- [Captures were dropped when a restore undid a reassignment](forbidden-region-after-a-restore.md)
- [A running tablet never offered a former region's lost captures again](former-region-after-a-restore.md)
- [No capture arrived if eight didn't fit between two cuts](frames-never-shrank.md)
- [Frames stayed too long with two backlogs, or in a short-lived app](frames-of-two-regions-and-short-lives.md)
- [A kill while seeding took a whole tablet's version away](kill-while-seeding.md)
- [A long sync didn't count as the last sync](last-sync-stayed-unset.md)
- [A missing bundle kept a used folder from opening](missing-bundle-stops-an-open.md)
- [A kill made a wiped tablet forget its new token](new-token-after-a-wipe.md)
- [An old bundle and a first download were taken for each other](old-bundle-and-a-first-download.md)
- [One region's failure kept a sync from the others](one-region-starves-another.md)
- [Patching every payload sent a tablet its whole region](patches-resent-the-region.md)
- [A paused node slowed the next failover](paused-node-slows-failover.md)
- [A sync could succeed without its new region](reassignment-as-a-sync-ends.md)
- [One region could use up every sync](regions-starved-in-a-sync.md)
- [A file removed from a running tablet's index failed every sync](removed-index-files.md)
- [A replica that had gone back behind a bundle was searched](replica-behind-a-bundle.md)
- [A comparison's request didn't fit between two cuts](requests-longer-than-a-stretch.md)
- [Another app took the reserve, and deletes stopped](reserve-lost-to-another-app.md)
- [A retried add was doubled, or not searched, across a reassignment](retry-across-a-reassignment.md)
- [Tablets downloaded records that they had, after a rollback](rolled-back-records-downloaded.md)
- [A tablet with short visits never finished a large step](short-visits.md)
- [A slow moment on the link put off the next failover](slow-moment-put-off-a-failover.md)
- [A slow poll put the next failover of downloads off](slow-poll-put-off-a-failover.md)
- [A step that the cloud couldn't serve was tried for ever](step-that-the-cloud-cannot-serve.md)
- [A stray file stopped every wipe, or every download](stray-files-stopped-a-wipe.md)
- [A damaged file was no longer wanted after a power loss](damaged-file-was-no-longer-wanted.md)
- [A sync returned with a readable add still pending](sync-left-a-returned-add.md)
- [A table from another history was believed](table-of-another-history.md)
- [Over TLS, a link that was often cut carried nothing](tls-on-a-brief-link.md)
- [One file of an index that couldn't be opened kept a tablet from opening](unusable-index-files.md)
- [An index's folder that couldn't be used kept a tablet from opening](unusable-index-folders.md)
- [A pending download kept a wipe away](wipe-behind-a-download.md)
- [A wipe showed wrongly in answers and in the status](wipe-in-the-status.md)
- [A wipe left a forgotten region's records, or never ended](wipe-left-records.md)
- [Reading receipts again took a tablet back to an old version](rereading-receipts-of-an-old-version.md)
- [Dropping lost receipts left a 0.2.0 tablet showing a deleted capture](lost-receipts-of-format-1.md)

## Recall and codes

- [A coarse code ranked behind its finer near-duplicates](coarse-code-ranked-last.md)
- [Queries for a weak trait stopped too soon](weak-traits.md)
- [Codes were too coarse for short l2 queries, and under dot with huge dimensions](codes-too-coarse-for-some-queries.md)
- [Thousands of copies of a vector stalled the encoder, and got coarse codes](copies-stalled-the-encoder.md)
- [Damaged leaves hid records from complete answers](damaged-leaves-hid-records.md)
- [Records of a new kind escaped the recall check](drift-escaped-the-recall-check.md)
- [Searches during a large first download lost recall](first-download-lost-recall.md)
- [Hard queries stopped too soon on small indexes](hard-queries-on-small-indexes.md)
- [Means of shifted unit vectors missed their neighbours](means-in-a-thin-shell.md)
- [Near-duplicates in several indexes were ranked wrongly](near-duplicates-in-several-indexes.md)
- [Records on a new topic were missed until the next rebuild](new-topics-were-missed.md)
- [Rebuilds made no spilled copies](rebuilds-spilled-nothing.md)
- [Recall falls behind a filter that hides the best hits, and under a heavy weight](recall-behind-hidden-hits.md)
- [Small topics were missed after a rebuild](small-topics-after-a-rebuild.md)

## Backups, restores and rollbacks

- [A rollback went to a version that a snapshot had made again](rollback-to-a-reused-version.md)
- [An audit cursor from before a restore skipped entries](audit-cursor-after-restore.md)
- [A backup's older settings took held captures out of a tablet's searches for good](backup-evicted-captures.md)
- [Tablets refused the tokens of a backup from before the first write](backup-from-before-the-first-write.md)
- [A restored store kept deleted records past their erasure](backup-kept-stray-blobs.md)
- [A backup had a new region's name and tablets, but not its log](backup-lacked-a-new-region.md)
- [A finished backup was refused after a power loss](backup-mark-came-back.md)
- [A backup succeeded with whole regions missing](backup-with-holes.md)
- [A bundle that was made after a restore hid a tablet's own captures](bundle-after-restore.md)
- [A restore overrode calls about tablets and the collection](calls-before-the-restore.md)
- [How a restore carries a lost history over](carrying-a-lost-history.md)
- [A deleted region's records could be read, and rolled back to, once its name was used again](deleted-region-came-back.md)
- [A lost shared capture ended a newer held one](held-capture-before-the-restore.md)
- [A restore refused a lost rollback whose version was by then over seven days old](late-restore-dropped-a-rollback.md)
- [Without the lost store, a newer region's versions began again at 1](new-region-after-a-vanished-store.md)
- [A backup of over 30 days kept its own assignments](old-backup-kept-its-assignments.md)
- [An add that had gone to the feed alone was doubled by a restore](overtaken-add-doubled-by-a-restore.md)
- [A patch that a backup took before `restore` ran was overwritten](patch-before-the-restore.md)
- [A promotion overwrote an import, and could not be repeated after a rollback](promote-and-other-writes.md)
- [The manual's promotion job shared a capture that it had rejected](promote-job-shared-a-rejected-capture.md)
- [Python's `Cloud` promoted a replacement that it had never shown](promoted-a-capture-that-python-hid.md)
- [A restore and a rollback, in either order, revived deleted captures](restore-and-rollback-revived-deletes.md)
- [A restore beside a running node deleted a new capture](restore-beside-a-node.md)
- [A restore changed capture modes in three more ways](restore-changed-capture-modes.md)
- [A restore dropped confirmed captures that only the lost store had](restore-dropped-captures.md)
- [A restore lost the certificate authority that tablets trusted](restore-forgot-the-authority.md)
- [One damaged slot cost a restore a whole region's deletes](restore-from-a-damaged-store.md)
- [A restore lost the regions that were made or remade after the backup](restore-lost-new-regions.md)
- [A restore soon after two others lowered the versions](restore-lowered-versions.md)
- [A restore made regions that tablets were only enrolled ahead of](restore-made-awaited-regions.md)
- [Going back to Monday's backup and then to Tuesday's revived deletes](restore-of-a-replaced-history.md)
- [A restore recorded its progress too soon, and not at all](restore-progress.md)
- [Three restores stopped though the lost store was sound](restores-that-stop.md)
- [A backup that was resumed after a restore kept the lost history](resumed-backup-kept-a-lost-history.md)
- [A rollback that waited brought a deleted region back](rollback-across-a-deletion.md)
- [A rollback to a damaged version stopped its region for good](rollback-to-a-damaged-version.md)
- [A rollback to a version of a lost history gave another version's records](rollback-to-a-lost-version.md)
- [A second restore repeated the lost rollback and deletes](second-restore-repeated-itself.md)
- [A snapshot taken under an earlier release could not be restored](snapshot-with-an-old-heartbeat.md)
- [A tablet took a backup's assignment before the restore](tablet-took-a-backups-assignment.md)
- [Tablets synced with a backup before its restore](tablets-met-an-unrestored-backup.md)
- [Writes that a backup took before `restore` ran got in its way](writes-before-the-restore.md)

## Repeats, the store and the calendar

- [An object that was cut short passed for an outage](cut-object-passed-for-an-outage.md)
- [A bucket's URL with one slash became a local folder](bucket-url-became-a-folder.md)
- [A wrong calendar shuffled the audit](audit-out-of-order.md)
- [A region that had shared many captures could not be deleted](busy-region-never-deleted.md)
- [A node erased files in its cache folder that it hadn't made](cache-erased-other-files.md)
- [A cut in an answer ended a call that had taken effect](cut-answer-not-retried.md)
- [Mending a damaged identity stopped the running nodes](damaged-identity-stopped-nodes.md)
- [A repeat of a request that had taken effect got a plain refusal](done-request-refused.md)
- [An enrolment could answer with a token that was never issued](enrolment-across-a-format-switch.md)
- [A delete for a region that a restore has forgotten ends a later record there](forgotten-repeat-ends-a-later-record.md)
- [A poll that was dated in the future hid all later ones](future-poll-hid-later-ones.md)
- [A node was healthy while its bucket didn't exist](healthy-without-a-bucket.md)
- [A late repeat of an admin write took effect again](late-repeats-ran-again.md)
- [What an old node wrote during an upgrade was erased late](old-writes-in-the-future.md)
- [One failed open erased a sound file of a replica](one-failed-open-erased-a-file.md)
- [An outage of the whole cloud put erasure off by its length](outage-put-erasure-off.md)
- [A refused change fixed the collection's settings](refused-write-fixed-the-collection.md)
- [A region was deleted while a tablet was moved to it](region-deleted-under-a-tablet.md)
- [A relayed copy that found no claim ran again](relayed-copy-without-a-claim.md)
- [A repeat after a restore ran again, or claimed a success that was lost](repeat-after-a-restore.md)
- [A filter with one field twice dropped its first test](repeated-filter-field-dropped-a-test.md)
- [A repeated import answered with another count](repeated-import-count.md)
- [A request that an old node had taken ran again after the upgrade](requests-from-before-an-upgrade.md)
- [A repeated retrain got two different answers](retrain-answered-twice.md)
- [`retrain` blamed the cloud's answer for a region of copies](retrain-answered-with-infinity.md)
- [Two copies of one retrain trained two epochs](retrain-copies-overlap.md)
- [A retried admin call undid a later one](retried-admin-calls.md)
- [A node began a new cloud while its store was away](store-away.md)
- [Other users could read a folder store's keys](store-open-to-others.md)
- [Healthy nodes stood aside on a store that was slow at random](store-that-is-slow-at-random.md)
- [A wrong calendar expired data early, or never](store-time.md)
- [Suspending a bucket's versioning left objects that could never be erased](suspended-versioning.md)
- [A node erased the operator's files in its store's folder](sweeps-erased-other-files.md)
- [A folder store's writer could link a rival's bytes as its own](swept-draft-name-reused.md)
- [A folder store confirmed a write whose sync had failed](unsynced-slot-confirmed.md)

## Access, overload and failover

- [Five more kinds of request took more memory than they counted for](bodies-that-outgrew-their-count.md)
- [A node that was far behind a log never caught up](catching-up-was-dropped.md)
- [A read-only key's searches took a node past its memory](filters-of-waiting-searches.md)
- [Held polls filled the connection between two nodes](held-polls-fill-peer-connection.md)
- [A held poll missed a delete, on a writer that one node passed over](hold-on-a-writer-that-is-passed-over.md)
- [Idle connections with no key took all of a node's files](idle-connections-on-a-node.md)
- [An import of ids with slashes took three times the memory](import-of-ids-with-slashes.md)
- [A node parsed millions of ids before it refused them](lists-counted-after-parsing.md)
- [Leaving a paused writer took most of a tablet's five seconds](paused-writer-left-no-slack.md)
- [One payload blocked its region's feed and exports for good](payload-with-the-parsers-mark.md)
- [A bulk load of many regions took memory for each of them](publish-queue-memory.md)
- [A node that relayed a read resolved the dot segments of its id](relay-resolves-dot-segments.md)
- [Four kinds of work still went through for a revoked caller](revoked-callers-missed-checks.md)
- [After a restore, revoking a key's name left one of its keys working](revoked-name-still-worked.md)
- [A revoked key or token finished the requests that it had begun](revoked-requests-under-way.md)
- [Nothing said that nodes refused each other's certificates](silent-certificate-faults.md)
- [A node refused requests after 4 s, though its slow store kept answering](slow-store-taken-for-lost.md)
- [One client's stalled requests stopped other tablets from syncing](stalled-clients.md)
- [A few HTTP/2 connections with no key filled a node's memory](streams-without-a-key.md)
- [One held poll that its tablet didn't read stopped a whole node](unread-poll-freezes-node.md)
- [Replies that were never read blocked a device's name for good](unread-short-replies.md)
- [One upload that compressed well killed a node at every start](upload-that-unpacks-to-gigabytes.md)
- [A wipe reported success and never reached a tablet with an old token](wipe-misses-old-tokens.md)
- [A writer that answered pings kept its regions, though it got no work done](writer-that-only-answers-pings.md)
- [A slow writer kept its regions, or kept taking them back](writer-that-sheds-load.md)
- [A write that was on its way to the store landed after its key's revocation](writes-that-landed-after-a-revocation.md)

## Apps and commands

- [With a crash reporter installed, an unreadable page ended the process](crash-reporters.md)
- [An export could not be imported, or came back changed](export-round-trip.md)
- [Long waits in the tuning stopped the daily check or the sync](extreme-tunings.md)
- [fastparquet's durations and partitions got other types than Arrow's](fastparquet-types-misread.md)
- [Forked workers that shared a Python `Cloud` read each other's answers](forked-cloud-client.md)
- [Idle connections stopped a tablet's local API](idle-local-connections.md)
- [Imported timestamps of one column didn't sort as text](imported-timestamps.md)
- [Kotlin's `close` left a sync running and the folder in use](kotlin-close.md)
- [A killed app's folder stayed locked while its forked worker lived](lock-kept-by-a-fork.md)
- [Unfinished requests with no key took 1.6 GB of a tablet's memory](long-heads-on-a-tablet.md)
- [A tablet parsed 22 million ids before it refused them](long-lists-on-a-tablet.md)
- [Ordinary tables were imported wrongly, with no warning](misread-tables.md)
- [Adds hung in an app's own rayon pool, and in a forked child](other-thread-pools.md)
- [An export replaced the symbolic link that it was to write to](output-links.md)
- [A folder of Parquet parts lost rows, ids and types](partitions-misread.md)
- [Long commands waited for ever on a paused node](paused-node-and-long-commands.md)
- [A tablet on a read-only disk could not be exported or verified](read-only-rescue.md)
- [A cut link could end the app with SIGPIPE](sigpipe.md)
- [`verify` called a sound tablet damaged after a power loss](verify-after-a-power-loss.md)
- [A watcher that called its device panicked or hung](watcher-on-the-sync-thread.md)
- [The simulator's seeds that still fail](open-seeds.md)

## Release 0.4.0

- [An admin write ended captures that the cloud had never seen](admin-write-over-a-backlog.md)
- [The answers of promotions filled a node](answers-of-jobs-piled-up.md)
- [A backup succeeded without an object of uploads](backup-without-an-upload.md)
- [A proxy's own 404 let a revoked key in](bare-404.md)
- [Calls that take no body ignored one](bodies-ignored.md)
- [A reading of a busy feed never ended](busy-feed-never-ends.md)
- [A code inside a longer word was lost once another record had it alone](code-in-a-longer-word-was-dropped.md)
- [Records with colliding hashes stopped a region's tablets, or outlived their delete](colliding-hashes.md)
- [Two backups or restores spoilt each other](commands-excluded-nobody.md)
- [A common word pushed the nearest records out](common-word-pushed-the-nearest-out.md)
- [A restore undid writes that only its copy had](copy-ahead-of-the-lost-store.md)
- [CSV cells with two readings were guessed](csv-cells-with-two-readings.md)
- [A restore revived a deleted region's held captures](deleted-regions-held-captures.md)
- [A drill could harm the live cloud in three ways](drill-reached-the-live-cloud.md)
- [One old damaged slot stopped readers of new captures](end-of-feed-read-its-start.md)
- [One overdue call started trials of the store for good](endless-trials.md)
- [A tablet's export left out promoted captures](export-without-promoted-captures.md)
- [Exports wrote JSON Lines under other formats' names](exports-under-other-formats-names.md)
- [An authority whose key others could read stayed in use](exposed-authority-stayed-in-use.md)
- [A calibration that failed was installed anyway](failed-calibration.md)
- [A failed delete erased the add that followed it](failed-delete-and-retry.md)
- [A failed read hid a lost revocation](failed-read-of-the-lost-audit.md)
- [A drill beside a busy cloud reported a loss](false-loss-in-a-drill.md)
- [`get` and `like` took two regions' records for one](fingerprint-made-two-records-one.md)
- [An import dropped the first level of a frame's index](first-level-of-an-index-dropped.md)
- [A deleted capture returned after a wipe and an old bundle](forgotten-delete-and-old-bundle.md)
- [A full disk dropped the held captures of a region that was left](full-disk-and-a-left-region.md)
- [A gap in a log passed for its end](gap-in-a-log.md)
- [A store whose group may read it never started](group-taken-for-others.md)
- [After `dlclose`, an app's own SIGBUS killed it](handler-unmapped-by-dlclose.md)
- [A damaged note made a restore overrule tablets' writes](harmless-damage-counted-as-loss.md)
- [A heading made up for a missing id](heading-hides-a-missing-id.md)
- [A rollback left held captures ended](held-capture-after-a-rollback.md)
- [An import overwrote a held capture unasked](import-over-a-held-capture.md)
- [An open over a bad sector left answers incomplete](incomplete-after-an-open-over-a-bad-sector.md)
- [A key was free once another write had replaced its capture](key-of-an-overwritten-capture.md)
- [A key was free while its record couldn't be read](key-of-an-unreadable-record.md)
- [Other nodes' pauses made a node refuse tablets](late-pings-passed-for-a-full-link.md)
- [A listing that failed passed for an empty one](listing-that-failed.md)
- [A restore took a lost store that had gone back for a whole one](lost-store-that-went-back.md)
- [`match` passed other numbers](match-passed-other-numbers.md)
- [`match` passed Chinese strings that lack the word](match-passed-scattered-pairs.md)
- [Mending overwrote a sound blob](mending-spoilt-a-blob.md)
- [A moved tablet could read its old regions for good](move-that-never-ended.md)
- [The cloud forgot moves that were under way](moves-were-forgotten.md)
- [A .npy file of 200 bytes hung an import](nested-npy-header.md)
- [Restoring a newer backup undid that backup's own decisions](newer-backup-after-a-lossy-restore.md)
- [A running node worked against a restore](nodes-beside-a-restore.md)
- [Like nodes stood aside in turn](nodes-stood-aside-in-turn.md)
- [A file with an odd name stopped nodes](odd-name-in-a-folder.md)
- [An earlier image's receipt ended a capture of 0.2.0](old-receipt-ends-a-converted-capture.md)
- [A found tablet's old writes were lifted over its replacement's](old-writes-lifted.md)
- [A backup's old deletion or setting beat a later history](older-decisions-of-a-backup.md)
- [Open bugs](open-bugs.md)
- [An app that had closed its standard streams printed over its captures](output-overwrote-captures.md)
- [Under dot, a stored vector didn't find its own record](own-vector-under-dot.md)
- [Pages lost a whole group after a patch](page-lost-a-patched-group.md)
- [Pages skipped a second region's record under the tablet's name](page-skipped-a-second-regions-record.md)
- [A Parquet export's statistics were not UTF-8](parquet-bounds-cut-in-a-character.md)
- [A folder of over ten Parquet parts got other rows' ids](parts-with-two-orders.md)
- [A tablet's payload failed `search`, or reached the terminal raw](payloads-upset-the-commands.md)
- [A node that had lost its store went on holding polls](polls-held-without-a-store.md)
- [A snapshot's promotion undid a delete](promotion-on-a-snapshot.md)
- [A promotion without a cursor shared a correction that nobody had reviewed](promotion-without-a-cursor.md)
- [Python's client waited ten minutes for a frozen node](python-waits-for-a-frozen-node.md)
- [A reassignment switched the store's format](reassignment-switches-the-format.md)
- [A rebuild filled the disk and kept it full](rebuild-filled-the-disk.md)
- [One token's receipts aborted a node, and its successor](receipts-of-any-length.md)
- [A refused bulk enrolment was carried out by the next command](refused-enrolment-sent-by-the-next.md)
- [Refusing a long `first` took 85 times its length](refused-first-took-gigabytes.md)
- [An enrolment's tokens were lost if its repeat got 401](refused-repeat-lost-tokens.md)
- [Damage to a replica failed the list of pending captures](replica-damage-stopped-pending-list.md)
- [Requests grew with a tablet's past, until none got through](requests-grew-with-the-past.md)
- [A restore turned `--drop-first` into a plain move](restore-forgot-drop-first.md)
- [A restore that stopped listed only its first loss](restore-listed-one-loss.md)
- [A restore succeeded on a store that it had left damaged](restore-never-checked-its-result.md)
- [A running tablet accepted an expired certificate](resumed-session-outlives-its-certificate.md)
- [A search of all regions mixed versions](rounds-mixed-versions.md)
- [`search` failed on a cloud of 0.2.0](search-command-sends-nulls.md)
- [Searches of all regions, promotions and previews filled a node](searches-held-unbudgeted-memory.md)
- [Searches of mixed data stopped too soon](searches-stopped-too-soon.md)
- [A session token in capitals was dropped](session-token-in-capitals.md)
- [One flipped bit made filtered searches panic](short-liveness-bitmap.md)
- [`M12` missed `M12x50mm`](sizes-taken-for-hashes.md)
- [One token's sketches stopped other regions' downloads](sketches-took-every-turn.md)
- [A slow store made a balancer drop every node](slow-store-failed-health-checks.md)
- [A stolen tablet's streams held up its successor's uploads](streams-paced-the-next-token.md)
- [Symbols and marks hid the words beside them](symbols-and-marks-hid-words.md)
- [Syncs went round in circles, or forgot a frozen node](syncs-that-got-nowhere.md)
- [`text` found nothing in a payload that is a string or a list](text-skipped-strings-and-lists.md)
- [With a vector, hundreds of records that tie on their words lost the best hits](tied-words-lost-the-best-hits.md)
- [A restore's floor was missing for some names, too high for others, and forgotten](time-floors.md)
- [A capture hid its own record for good](unconfirmed-capture-hides-its-record.md)
- [A new or converted folder took a write region for one that it only reads](unknown-write-regions.md)
- [A node accepted a bucket that kept erased records](unlisted-versions-were-accepted.md)
- [A failed update erased a backup's regions](update-erased-regions.md)
- [After a restore, an update ruined the other backup](update-from-another-history.md)
- [An update traded sound captures for zeros](update-traded-captures-for-zeros.md)
- [An update overwrote a backup's sound attachment with zeros](update-zeroed-a-sound-attachment.md)
- [What a read error hid passed for absent, or for zeros](zeros-passed-for-data.md)
- [An import that had been undone said that it took effect](undone-import-said-it-took-effect.md)
- [An admin write ended captures that waited behind another region's](admin-write-and-another-regions-adds.md)
- [Some ambiguous strings had only one reading](ambiguous-strings-had-one-reading.md)
- [The audit missed some reassignments](audit-missed-reassignments.md)
- [A lost certificate authority was made anew, and the backup took the new one](authority-was-made-anew.md)
- [Backlogs froze behind nginx](backlog-froze-behind-nginx.md)
- [A store that served past damage couldn't be backed up](backups-of-a-store-that-serves-past-damage.md)
- [A brief cut between nodes kept deletes from idle tablets](brief-cut-delayed-deletes.md)
- [The C library counted escapes towards a payload's limit](c-counted-escapes.md)
- [Captures that a few huge directions dominate lost recall under dot](captures-with-huge-directions.md)
- [Bytes that changed after their check gave wrong complete answers](checks-never-lapsed.md)
- [A closed cloud took the names of lost slots](closed-cloud-forked-its-logs.md)
- [A CSV import turned distinct codes into one number](codes-became-one-number.md)
- [A restore revived a deleted region's oldest held captures](collected-held-captures-came-back.md)
- [A full disk took no delete after a restore](comparison-on-a-full-disk.md)
- [A few conflicts made a node call a sound bucket unsafe](conflicts-failed-the-probe.md)
- [A copy of a damaged backup left whole regions out](copy-left-regions-out.md)
- [A copy of an own capture was called a different record](copy-of-an-own-capture-was-called-different.md)
- [A saved cursor hid the promotions that a restore had undone](cursor-hid-undone-promotions.md)
- [A damaged blob of originals was never erased](damaged-blob-was-never-erased.md)
- [One damaged edition stopped its region](damaged-edition-stopped-a-region.md)
- [A damaged epoch stopped every new region](damaged-epoch-stopped-new-regions.md)
- [A damaged floor stopped its log](damaged-floor-stopped-a-log.md)
- [One damaged slot stopped every region's erasure](damaged-slot-stopped-all-erasure.md)
- [The first dating of opens lost corrections](dates-that-reversed-writes.md)
- [A node of 0.3.0 published a region's deletion, and deleted captures returned](deletion-that-an-old-node-published.md)
- [A destroyed capture kept a full tablet's answers incomplete](destroyed-capture-kept-a-tablet-incomplete.md)
- [Drills and real restores ran on each other's stores](drill-and-real-restore-mixed.md)
- [A dry run overlooked held captures](dry-run-overlooked-held-captures.md)
- [An edition that was put back cost its successors their blobs](edition-that-was-put-back.md)
- [A failed sync of the folder above a tablet's was ignored](failed-sync-of-the-folder-above.md)
- [One false version in a poll stranded the fleet](false-version-stranded-the-fleet.md)
- [A feed stopped for good at a lost upload](feed-stopped-at-a-lost-upload.md)
- [A filter overflowed a small stack](filter-overflowed-a-small-stack.md)
- [A converted folder's first write lost to the back office's](first-converted-write-lost.md)
- [An app's floating-point traps ended it in the library's threads](floating-point-traps.md)
- [Frames that came one at a time into a swollen cell lost recall](frames-in-a-swollen-cell.md)
- [After a delete during a read error, `get` denied other records](get-denied-a-record-after-a-delete.md)
- [Half precision loses vectors that have a large offset (open)](half-precision-with-a-large-offset.md)
- [A hanging cache disk stalled its node's regions](hanging-cache-disk-stalled-regions.md)
- [A harmless bad sector left the next open incomplete](harmless-sector-was-saved-as-damage.md)
- [An import passed over parts of its input](import-passed-over-its-input.md)
- [`import` skipped a folder of parts](import-skipped-a-folder-of-parts.md)
- [With no free inodes, deletes stopped before 85 KB](inodes-went-to-another-app.md)
- [A key named `..` couldn't be revoked by its name](key-named-with-dots.md)
- [A key's use in another region hid a held capture](key-used-in-another-region.md)
- [In Kotlin, a call after `close()` threw the wrong exception](kotlin-call-after-close.md)
- [After a brief cut, the status had its error for the rest of a download](last-error-outlasted-its-cause.md)
- [The time of the last sync could be days too late](last-sync-time-was-too-late.md)
- [Late writes of `backup` spoiled a finished backup](late-writes-spoiled-a-backup.md)
- [Writes lost to older ones, as lifts guessed at the calendar](lifts-guessed-at-the-calendar.md)
- [The limits of a text and of a cursor counted the wrong things](limits-counted-the-wrong-things.md)
- [A list failed for damage that had cost no record](list-failed-for-damage-to-no-record.md)
- [A write that lost in a former region, or to a held add, wasn't counted](losers-with-no-receipt.md)
- [A lost edition forked tablets for good](lost-edition-forked-tablets.md)
- [One lost slot closed the cloud for good](lost-slot-closed-the-cloud-for-good.md)
- [A tablet searched an old region whose deletes it no longer got](moves-that-the-tablet-never-heard-of.md)
- [Near-copies at the centre of a wide leaf were missed](near-copies-in-a-wide-leaf.md)
- [Some near-ties were excused though they could be mended](near-ties-that-could-be-mended.md)
- [A new start-up key was refused in some regions](new-startup-key-was-refused.md)
- [A tablet that was upgraded on a full disk took no deletes](no-room-for-the-first-journal.md)
- [A tablet ended when the system had no thread to give](no-thread-to-give.md)
- [An odd key failed a bucket's listings](odd-key-failed-listings.md)
- [A snapshot from before the last restore was never closed](older-snapshot-stayed-open.md)
- [One write had two times](one-write-had-two-times.md)
- [A move in two steps stops deletes behind a node of 0.3.0](move-behind-an-old-node.md)
- [Syncs that were shorter than a flush brought no delete](syncs-shorter-than-a-flush.md)
- [Open: visits a month apart must each carry the list of cells](open-visits-too-short-for-the-cells.md)
- [Paging across a move skipped another region's record](paging-across-a-move-skipped-a-record.md)
- [A partitioned Parquet folder got other rows' ids](partitioned-rows-got-other-ids.md)
- [Promotions kept an import out, and passed the limit on unpublished records](promotions-passed-the-backlog.md)
- [Python aborted at its exit during a sync's `progress`](python-aborted-at-exit.md)
- [Python's `export` raised an error of urllib3](python-export-leaked-an-error.md)
- [Ctrl-C was lost while a bundle was installed](python-lost-ctrl-c-while-seeding.md)
- [An interrupted sync held the GIL](python-sync-held-the-gil.md)
- [Python's sync overran its limit with a slow `progress`](python-sync-queued-reports.md)
- [Python chose a tablet's write region from a set](python-took-a-set-of-regions.md)
- [A read error during a first download left records twice](read-error-doubled-first-records.md)
- [A tablet on a read-only disk could not start](read-only-disk-kept-a-tablet-down.md)
- [A record outside the search kept a typo from being forgiven](record-outside-the-search-stopped-a-typo.md)
- [On Windows, replacing a bad sector could end the process](repair-on-windows-raced.md)
- [A repeated enrolment didn't get its first answer](repeated-enrolment-lost-its-answer.md)
- [A store that an earlier restore had replaced passed for the lost one](replaced-store-passed-for-the-lost-one.md)
- [A resend undid what a restored cloud had confirmed](resends-undid-admin-writes.md)
- [Captures that a restore had carried over expired at once](restore-aged-its-captures.md)
- [A restore dropped entries of the audit](restore-dropped-the-audit.md)
- [A restore expired the version of a rollback that it was carrying over](restore-expired-its-own-rollback.md)
- [Backups and restores forgot what no log holds](restore-forgot-notes.md)
- [A restore traded the certificate authority in silence](restore-traded-the-authority-in-silence.md)
- [A restore undid a snapshot's rollback](restore-undid-a-snapshots-rollback.md)
- [No rollback gave back a held capture that 0.2.0 had uploaded](rollback-and-a-capture-of-format-1.md)
- [A rollback held up reads while it read the log again](rollback-held-up-reads.md)
- [`enroll --from` took a tablet for the header](roster-lost-its-first-tablet.md)
- [A restore forgot a tablet's backlog](salvage-forgot-a-backlog.md)
- [An admin record's own content was a conflict](same-content-as-an-admin-record.md)
- [A seeded image refused adds and deletes offline](seeded-image-refused-writes.md)
- [A short retention lost a capture to a rollback](short-retention-and-a-rollback.md)
- [On SIGTERM a tablet dropped a slow request](sigterm-dropped-a-request.md)
- [`import` refused files that have one reading](sound-files-were-refused.md)
- [After 200 opens, an open with one small sync never uploaded](survey-never-fitted-a-short-open.md)
- [A survey's reply outgrew small syncs](surveys-reply-outgrew-small-syncs.md)
- [A sync overran its timeout on a slow disk](sync-waited-for-a-slow-disk.md)
- [A tablet's export wrote JSON Lines under other formats' names](tablet-exported-under-other-names.md)
- [After three restores, `promote` skipped a live capture](third-restore-forgot-the-first.md)
- [Four throttled regions stalled all others of their node](throttled-regions-stalled-others.md)
- [On a full disk, syncs with a timeout never brought a delete](timeout-lost-a-download-in-memory.md)
- [Very many unreadable pages ended the process](too-many-pages-of-zeros.md)
- [A twin of the query, or a burst of frames, upset common words](twins-and-bursts-upset-common-words.md)
- [Typos outranked a code once it was indexed](typos-outranked-an-indexed-code.md)
- [Guessed codes crowded out the right hits](guessed-codes-crowded-out-the-hits.md)
- [`BREAKER-7613` gave `BREAKER 7613` no bonus](long-label-with-a-space-got-no-bonus.md)
- [A range of times depended on how they were spelled](times-were-compared-as-text.md)
- [An old snapshot's failed pages made a sound index pass for damaged](old-snapshot-marks-damage.md)
- [Sound captures stayed out of searches while a repair couldn't be written](unsaved-repair-hid-captures.md)
- [A lossy restore made unsent and converted writes lose](unsent-writes-lost-to-a-restore.md)
- [An update copied a damaged blob, and exited 0](update-took-a-damaged-blob.md)
- [Payloads whose names vary filled the disk and slowed words](varied-paths-filled-the-disk.md)
- [Four flipped bits undid a delete](vote-on-the-journal.md)
- [A region that awaited its first write missed the collection's `hold`](waiting-region-missed-its-default.md)
- [A wipe kept a delete from following its tablet](wipe-erased-a-delete-that-had-to-follow.md)
- [Admin writes starved a resend](admin-writes-starved-a-resend.md)
- [A backup kept erased records in a bucket with versioning](backup-to-a-versioned-bucket.md)
- [The next release would have taken a node of 0.4.0 for one of 0.3.0](next-release-took-0-4-0-for-0-3-0.md)
- [A writer that lost its races gained more rivals](contention-drew-more-writers.md)
- [A tablet that had seen its region empty got no first download](empty-replica-got-no-first-download.md)
- [A new image believed a date from before its enrolment](date-from-before-the-enrolment.md)
- [The dates of many opens never fitted into a short one](dates-never-fitted-a-short-open.md)
- [A region named `SlowDown` had its deletes fail](errors-name-in-a-key-failed-deletes.md)
- [A faint category lost recall under a heavy weight](faint-category-lost-recall.md)
- [A new image lost to an old release's fast calendar](fast-time-that-had-come.md)
- [Reading the feed failed while the store refused writes](feed-needed-writes.md)
- [A Windows or iOS tablet whose clock was behind refused every new certificate](flat-battery-on-windows.md)
- [A gateway's 503 passed for a request to slow down](gateways-503-passed-for-throttling.md)
- [An import went back to a frozen node](import-went-back-to-a-frozen-node.md)
- [In Kotlin, half an emoji threw the wrong exception](kotlin-half-an-emoji.md)
- [An import or a large upsert never ended on a slow link](large-bodies-never-fitted-a-slow-link.md)
- [Late captures of a deleted region were shared, though it had held them](late-captures-of-a-deleted-region-were-shared.md)
- [`match` dropped a leading decimal point](leading-decimal-point-was-dropped.md)
- [Under `f16`, `like` refused a copy that `get` gave](like-refused-a-copy-in-half-precision.md)
- [Lists, long numbers and suffixes hid words](lists-thousands-and-suffixes-hid-words.md)
- [Losers to another folder's writes went uncounted](losers-went-uncounted.md)
- [A lost index of originals kept later records from being erased](lost-index-kept-later-records.md)
- [A lost reply let a restore share a held capture](lost-reply-shares-a-held-capture.md)
- [A node of 0.3.0 let in a key that a closed cloud had revoked](old-node-let-a-closed-clouds-key-in.md)
- [A tablet of 0.2.0 found a deleted region's oldest held captures](old-tablet-missed-a-lost-deletion.md)
- [An upgrade doubled, or never sent, captures that a release before 0.2.0 had dropped](adds-that-an-old-release-dropped.md)
- [Wrong calendars that leave no trace](calendars-that-leave-no-trace.md)
- [Recall is low among all but equal records in many regions](open-duplicates-in-many-regions.md)
- [A deleted record under a lost index of originals wasn't erased, even once that was back](erasure-under-a-lost-index.md)
- [The names of former regions fill small syncs](open-former-regions-fill-small-syncs.md)
- [Half precision lost vectors whose dimensions have different large offsets](half-precision-with-uneven-offsets.md)
- [A lone node didn't notice a full link](lone-node-on-a-full-link.md)
- [A loser isn't counted if its reply is lost and its folder's later write hides the winner](loser-behind-a-later-write.md)
- [A lost newest edition forked a tablet of 0.2.0](lost-edition-forks-an-old-tablet.md)
- [A tablet of 0.2.0 gets no more deletes once its unread receipts are lost](open-lost-receipts-of-format-1.md)
- [Recall was low where a huge value marks missing readings](marks-of-missing-values.md)
- [A node with an empty cache began a cloud on an empty mount point](new-cloud-on-an-empty-mount-point.md)
- [Codes from before 0.4.0 lose recall behind a hundred hidden hits](open-old-codes-behind-hidden-hits.md)
- [A region that has lost both its originals and its cells publishes no delete](originals-and-cells-both-lost.md)
- [Lost objects can't be put back after a node of 0.3.0 has run in the closed cloud](putting-back-beside-an-old-node.md)
- [A receipt ended the held capture of another id with the same key](receipts-of-two-ids-with-one-key.md)
- [A restore puts the erasure of a deleted record off](restore-puts-erasure-off.md)
- [Reads wait while a rollback reads its log again](open-rollback-reads-its-log-again.md)
- [A record's own content is a conflict if it has no timestamp](open-same-content-from-before-the-enrolment.md)
- [A slow write that shows no progress times out](open-slow-write-that-shows-no-progress.md)
- [Overloaded nodes take over a minute to reach their capacity](open-tls-at-twice-the-capacity.md)
- [A folder downloaded before it heard of its copy's date](two-copies-date-one-open.md)
- [A failed write's id went to the next write](failed-writes-id-was-reused.md)
- [On Android, a restart of the app counted as a reboot](android-hid-the-boot.md)
- [An earlier open's unanswered correction undid a snapshot's delete](unanswered-correction-of-an-earlier-open.md)
- [The unluckiest tablets miss their limits](open-unluckiest-tablets-miss-their-limits.md)
- [Recall was low along directions that are fifty times weaker than the rest](very-weak-directions.md)
- [A tablet's write hid another writer's record with the same key](own-write-hid-another-writers-record.md)
- [Paging across a move skips a new capture](paging-skips-a-new-capture.md)
- [One panic ended a node's upkeep, or a region's commits](panic-ended-a-nodes-upkeep.md)
- [A partitioned frame's default index went to other rows](partitioned-frame-lost-its-default-index.md)
- [A partition's codes became numbers and nulls](partitions-turned-codes-into-numbers.md)
- [A patch overwrote an unsent correction](patch-over-an-unsent-correction.md)
- [Python aborted at its exit during an `add` or a `list`](python-aborted-at-exit-in-json.md)
- [A read got 500 for a blob that the node was about to make again](read-of-a-mendable-blob.md)
- [The record under a wrongly shared capture was lost after 8 days](record-under-a-shared-capture.md)
- [Two copies of a refused patch got 404 and 409](refused-copies-got-different-answers.md)
- [A resend undid a snapshot's deletion of its region](resend-undid-a-regions-deletion.md)
- [A running node just behind a lost slot gave stale reads](running-node-behind-a-gap.md)
- [A salvaged region took a cursor past undone promotions](salvage-took-a-cursor-past-promotions.md)
- [Searches took two things with one 64-bit hash for the same](searches-took-equal-hashes-for-one.md)
- [After two lossy restores, a resend undid a patch](second-loss-undoes-a-patch.md)
- [A seeded tablet beat its replacement](seeded-tablet-beat-its-replacement.md)
- [A slightly slow tablet believed one fast node](slow-tablet-believed-a-fast-node.md)
- [A lost tablet that was steadily fast beat its replacement](steadily-fast-lost-tablet.md)
- [A store that began under a fast calendar let a lost tablet win](store-began-under-a-fast-calendar.md)
- [A closed cloud's revocation didn't stop a commit that was stuck](stuck-commit-in-a-closed-cloud.md)
- [A device's two ids with one key shared their order of writes](two-ids-shared-their-order.md)
- [A cloud of two nodes never noticed a full link](two-nodes-missed-a-full-link.md)
- [An update from a drill's copy ruined the backup](update-from-a-drill.md)
- [An update refused a store with a newly harmed edition or epoch](update-refused-a-harmed-edition.md)
- [No wipe reached a token from after the backup](wipe-missed-a-token-from-after-the-backup.md)
- [An update that had lost its claim overwrote a restored copy's slot](writes-after-a-lapsed-claim.md)
- [Checks of health misjudged an import's parts](checks-of-health-misjudged-uploads.md)
- [`match` missed a fraction after a colon or a quote](fraction-after-a-colon-was-missed.md)
- [One bad read stopped all updates of a backup](one-bad-read-stopped-updates.md)
- [Open: an earlier open's unsent corrections lose to admin writes after a lossy restore](open-earlier-opens-corrections-lose.md)
- [The cloud couldn't tell what a tablet of 0.3.0 or 0.2.0 sent again](old-tablets-resends.md)
- [A second whole restore brought back a record that a snapshot had overwritten](second-restore-forgets-a-delete.md)
- [A newer snapshot's old writes undid later captures](newer-snapshot-undoes-later-captures.md)
- [Resends named the wrong last reply, and undid a snapshot's own writes](resends-misjudge-the-last-reply.md)
- [An unsent correction lost if the restored region had no write of its tablet](unsent-correction-of-a-tablet-without-writes.md)
- [A lossy restore could land below versions that were issued](versions-ahead-of-a-lossy-restore.md)
- [A setting hid a lost slot, and a whole restore then revived its delete](setting-hides-a-lost-slot.md)
- [Open: a fast calendar's capture can still undo a delete after a lossy restore](open-fast-calendar-undoes-a-delete-after-a-loss.md)
- [After a lossy restore, a second wipe of one name reaches nobody](open-repeated-wipes.md)
- [Open: an app that suddenly takes much memory is killed beside outlines](open-sudden-allocation-beside-outlines.md)
- [A held capture that was never confirmed took the backup's mode](unanswered-held-capture.md)
- [An old tablet's fast calendar undid a delete after a lossy restore](fast-old-tablets-resend-undid-a-delete.md)
- [Open: resends undo the writes of a rebooted snapshot from before the nodes' upgrade](open-old-nodes-rebooted-snapshot.md)
- [Open: a snapshot's delete that a fast calendar has dated ends a later capture](open-fast-dated-snapshots-delete.md)
- [A folder `year=null` made text of the other years](partition-of-nulls-made-text.md)
- [Python read the values under an array's mask](python-ignored-masks.md)
- [Shared captures were held when they were sent again](resent-shared-captures-were-held.md)
- [A restore of an older backup took a promoted capture from its tablet](restore-took-a-promoted-capture.md)
- [A deleted region's name was used again, and held new captures](reused-region-held-new-captures.md)
- [Captures that no cloud had were treated as lost ones](unconfirmed-writes-passed-for-lost.md)
- [`match` took a quantity for a list](verb-passed-for-a-plural.md)
- [A hasty repair gave sound blobs up as lost](hasty-repair-gave-up-sound-blobs.md)
- [Shared captures were held again only if the backup's region had no write](resends-to-a-new-region-are-held.md)
- [An upgraded tablet lacked the held captures that a rollback had given back](rollback-before-a-tablets-upgrade.md)
- [A whole restore undid a patch that both stores had](whole-restore-drops-a-repeat.md)
- [A restore read each lost slot again, one at a time](restore-read-lost-slots-one-by-one.md)
- [A restored folder sent all its writes again, and counted false losers](restored-folder-counted-false-losers.md)
- [A restore logged an old patch once more, at its end](salvaged-repeat-was-logged-again.md)
- [A restore under a slow calendar let resends win](slow-restore-let-resends-win.md)
- [A tablet that had missed an outage bore out the store that had missed it too](slow-tablet-bore-out-a-lagging-store.md)
- [One bad sector in an unwritten journal kept a tablet from opening](unwritten-journal-failed-an-open.md)
- [An upgrade held deletes up behind all of a tablet's receipts](upgrade-held-deletes-behind-all-receipts.md)
- [An abbreviation's stop passed for a decimal point](abbreviations-stop-passed-for-a-decimal-point.md)
- [An import started again while buffers held its body](buffers-hid-a-moving-body.md)
- [A backup's bundle forked the tablet that it seeded](bundle-of-a-backup.md)
- [A node served a certificate that names only an e-mail address](certificate-with-no-host.md)
- [The checker of lives had two rules that were wrong, and two that were too wide](checker-of-lives-had-wrong-rules.md)
- [A sync with a closed `Cancellation` killed a Kotlin app](closed-cancellation-killed-a-kotlin-app.md)
- [An import dropped a CSV file's index of names](csv-dropped-an-index-of-names.md)
- [A tablet forgot its delete once a restore had set the store's time back](delete-forgotten-after-the-stores-time-went-back.md)
- [An export broke off at a blob that could be made again](export-broke-off-at-a-mendable-blob.md)
- [An export gave the previous version after the newest edition was lost](export-went-back-after-a-lost-edition.md)
- [A journal with three faults passed for one that was never written](harmed-journal-passed-for-unwritten.md)
- [A held poll behind a lost slot ended in step](held-poll-behind-a-gap.md)
- [An import that ended in 429 couldn't be run again](import-that-ended-in-429.md)
- [`101` missed `poles 98,101 require paint`](list-before-a-verb.md)
- [A gateway's login page confirmed a write](login-page-confirmed-a-write.md)
- [A login page in the clear was asked every second](login-page-in-the-clear.md)
- [`cellsync search --after` couldn't be run past about 6,100 hits](long-cursor-fitted-no-argument.md)
- [A lost edition forked a tablet whose region had been made again](lost-edition-forked-a-tablet-of-a-remade-region.md)
- [Python took masked values if the vector was in a list](masked-values-in-a-list.md)
- [Python saved masked rows that were in a `UserList`](masked-rows-in-other-sequences.md)
- [An import shared captures that were unreviewed or deleted](imported-captures-skipped-review.md)
- [A CSV column of words such as `[REDACTED]` was refused](brackets-were-taken-for-lists.md)
- [Parquet's local times were taken for UTC](local-times-were-taken-for-utc.md)
- [`enroll --region North`, typed for `north`, made a region that shares](region-in-another-case-shared-captures.md)
- [A closed cloud's revocation misses a paused node of 0.3.0](closed-clouds-revocation-misses-absent-nodes.md)
- [A dead node's heartbeat keeps lost objects from being put back](dead-heartbeats-spoilt-putting-back.md)
- [After a lossy restore, a token could share in a region that was set to hold](false-resend-is-shared.md)
- [A heading that looks like an id hides a missing last id](heading-like-an-id.md)
- [Recall was just under 0.95 behind a hundred hidden hits in a large region](hidden-hits-in-a-large-region.md)
- [A slot that a lapsed update had sent landed in the restored backup](lapsed-updates-slot-lands-late.md)
- [A lost newest edition forked a tablet that was seeded with it](lost-edition-forks-a-seeded-tablet.md)
- [A lost edition and a lost blob silently undo a confirmed rollback](lost-edition-undoes-a-rollback.md)
- [A lost newest floor stops the feed, promotions and backups](lost-floor.md)
- [Lost objects that were put back after a revocation left no known way out](lost-objects-added-after-a-revocation.md)
- [After a restore, a promotion by cursor shared an old tablet's replacement](promotion-by-cursor.md)
- [A restore orders a closed cloud's wipe again](old-pending-wipe-was-ordered-again.md)
- [Python aborts at its exit inside a finalizer](open-python-aborts-at-exit-in-a-finalizer.md)
- [A running node just behind two lost slots gives stale reads](stale-reads-behind-two-lost-slots.md)
- [Upkeep's reads let a revoked caller's write past two lost slots](upkeep-renewed-the-lease.md)
- [Leads that were struck](struck-leads.md)
- [A region whose log can't be read stops the erasure of all uploads](unreadable-log-stops-erasure-of-uploads.md)
- [The OpenAPI document lacked the code `contended`](openapi-lacked-the-code-contended.md)
- [A reader that paused for a minute lost its export](paused-reader-lost-its-export.md)
- [The manual's job shared a rejected capture if an older one arrived after it](promotion-shared-the-capture-that-came-first.md)
- [Python aborted at its exit inside a path's `__fspath__`](python-aborted-at-exit-in-a-path.md)
- [A tablet never backed off from refusals that differ](refusals-that-differ.md)
- [A node of 0.3.0 answers a repeated enrolment with a dead token](repeated-enrolment-at-an-old-node.md)
- [A restore said nothing of a damaged slot of the lost audit](restore-hid-a-damaged-audit-slot.md)
- [A restore left a backup's damaged note of a request](restore-left-a-damaged-request-note.md)
- [After a second lossy restore, an old delete takes a later capture](second-loss-repeats-an-old-delete.md)
- [Seconds of false 404s had sound blobs given up](sound-blobs-given-up-after-404s.md)
- [A suffix hid a code that is written with a space](suffix-hid-a-spaced-code.md)
- [Two live copies of a folder dated one open differently](two-copies-dated-one-open.md)
- [An outage that the store didn't count dated a correction back](uncounted-outage-dated-back.md)
- [An update refused a store that had lost its newest epoch, or two editions](update-refused-lost-epochs-and-editions.md)
- [The changelog omitted breaks of strict clients](changelog-omitted-breaks.md)
- [A listed but unfound blob stops its region, though it could be made again](listed-blob-was-not-made-again.md)
- [A lost edition silently undoes a confirmed rollback](lost-edition-undid-a-rollback.md)
- [One region's listed but unfound blob stops the repairs of other regions](one-blob-stopped-other-regions-repairs.md)
- [The commands can't promote a capture that a late one follows](commands-cannot-promote-a-followed-capture.md)
- [A correction loses once a fast store's times have come](fast-stores-times-have-come.md)
- [An export of a feed with a corrected capture can't be imported](feed-export-with-a-correction.md)
- [A full tablet didn't get a held capture back from a rollback that it had no room to hear of](full-disk-drops-an-ended-capture.md)
- [Open: captures that a release before 0.2.0 dropped stay unsent once the log can't vouch](open-adds-dropped-before-the-logs-start.md)
- [Promoting a capture that a restore carried over shares its replacement](promotion-of-an-overtaken-capture.md)
- [Resends undid a snapshot's own writes](resends-undo-a-snapshots-writes.md)
- [A partition's decimals became text if one was zero](partition-of-decimals-became-text.md)
- [The manual's job shared a rejected capture if a late one had been corrected](promotion-missed-a-capture-before-its-correction.md)
- [Punctuation after a list or a code passed for a unit](punctuation-passed-for-a-unit.md)
- [A fraction in quotes matched the whole number](quoted-fraction-matched-the-whole-number.md)
- [An import of a sorted export of the feed dropped corrections](reordered-feed-lost-its-corrections.md)
- [A rollback changes nothing once a damaged edition is put back](rollback-did-nothing-after-an-edition-was-put-back.md)
- [One slow node let a lost tablet beat its replacement](slow-node-let-a-lost-tablet-win.md)
- [Two scripts of snapshots raced with the node's cache](snapshot-scripts-raced-with-the-cache.md)
- [An unanswered correction undid a snapshot's delete](unanswered-correction-undid-a-snapshots-delete.md)
- [An update takes a confirmed rollback out of a sound backup](update-dropped-a-rollback-from-the-backup.md)
- [Writes that took the numbers of lost, published slots never took effect](writes-after-a-lost-published-slot.md)
- [A restore that accepts a lost slot undoes an earlier rollback](accepted-loss-undid-a-rollback.md)
- [A lost edition and its checkpoint silently undo a confirmed rollback](lost-checkpoint-undid-a-rollback.md)
- [One damaged edition and a kill during a rollback stop a region](killed-rollback-to-a-damaged-edition.md)
- [After one lost edition, a backup that is called sound can't be restored](older-checkpoint-hides-a-lost-edition.md)
- [A partition's codes become zero](partition-codes-became-zero.md)
- [A cleaned cache kept a node from restarting](cleaned-cache-stopped-a-restart.md)
- [A gateway's 503 in plain text held a command for minutes](gateways-plain-503.md)
- [One 503 in a listing of versions stopped a node's start](one-503-in-the-listing-of-versions.md)

## Release 0.5.0

- [A failed sync left a hole in one file of the journal](failed-sync-left-a-hole-in-the-journal.md)
- [A read from a folder store slowed with its log](folder-store-read-slowed-with-its-log.md)
- [A tablet's check for conflicts was refused as too old](check-for-conflicts-was-refused.md)
- [`verify` and a whole restore passed over the list of conflicts](conflicts-were-left-out-of-restores.md)
- [A first search in the background fixed the helpers for good](first-search-fixed-the-helpers.md)
- [One sync at a node of 0.4.0 ended a tablet's questions](old-nodes-ended-a-tablets-questions.md)
- [Open: saturated softmaxes lose recall under l2](open-saturated-softmax-under-l2.md)
- [Very weak directions lost recall in a region that upserts filled](weak-directions-by-upserts.md)
- [A repair brought erased records back in silence](repair-brought-back-erased-records.md)
- [A repair took a control slot of another history](repair-took-another-historys-slot.md)
- [Queries that shared an offset lost recall among records on a line](shared-offset-on-a-line.md)
- [The second bit lost recall far from the origin](second-bit-far-from-the-origin.md)
- [Planes were doubled in a download](planes-doubled-in-a-download.md)
- [A download kept dropped outlines, and the tablet was killed](outlines-pinned-by-a-download.md)
- [Writes were confirmed behind a damaged last slot](confirmed-behind-a-damaged-last-slot.md)
- [After over 128 opens with unsent captures, a tablet's delete can wait for a seat](open-delete-waits-for-a-seat.md)
- [A silently lost node kept deletes from idle tablets for 55 s](lost-node-held-polls.md)
- [A balancer with no nodes drew a handshake a second from each tablet](dropped-handshakes-never-backed-off.md)
- [A tablet's unsent capture kept it from downloading while the store only read](unsent-capture-stops-downloads.md)
- [A machine with no system certificates stopped nodes and commands](no-system-certificates.md)
- [A name server that took 5 s stopped every command](slow-name-server.md)
- [A backup over a slow link never ended](backup-repeated-its-transfers.md)
- [A tablet didn't open on an f2fs that had stopped](stopped-f2fs.md)
- [Open: receipts wait for a store that only reads](open-receipts-wait-for-a-frozen-store.md)
- [Open: a backup lacks the copies of floors](open-backup-lacks-copies-of-floors.md)
- [A first download's progress counted only whole batches](progress-counted-whole-batches.md)
- [Short syncs never got past their region's lost writer](short-syncs-waited-for-a-lost-writer.md)
- [A busy region's tablet stopped expecting zeros after one loss](busy-region-stopped-expecting-zeros.md)
- [Open: a lost tablet that syncs just after its replacement can win](open-lost-tablet-syncs-just-after-its-replacement.md)
