# Bugs

Each file says how a bug showed, its cause, its fix, its test and what the fix cost. They are grouped by the mechanism that failed, so read a group before you change its mechanism.

| Area | Mechanisms |
| --- | --- |
| Open | [Bugs that are still open](#open) |
| A tablet's writes | [Ordering writes under wrong clocks](#ordering-writes-under-wrong-clocks) · [Conflicts](#conflicts) · [Retried adds, and keys that are used again](#retried-adds-and-keys-that-are-used-again) · [Missing or damaged files of the capture log and the journal](#missing-or-damaged-files-of-the-capture-log-and-the-journal) · [Held captures and receipts](#held-captures-and-receipts) · [Moves and former regions](#moves-and-former-regions) |
| A tablet's disk and sync | [Files](#files) · [Full and read-only disks](#full-and-read-only-disks) · [Damage to an index](#damage-to-an-index) · [Downloads and bundles](#downloads-and-bundles) · [Short visits, small budgets and cut links](#short-visits-small-budgets-and-cut-links) · [Leaving a lost node, and backing off](#leaving-a-lost-node-and-backing-off) |
| Search | [Recall: codes that were too coarse](#recall-codes-that-were-too-coarse) · [Recall: leaves, and ending a search](#recall-leaves-and-ending-a-search) · [Words and asset codes](#words-and-asset-codes) · [Filters, pages and lookups](#filters-pages-and-lookups) |
| Backups and restores | [Making and updating a backup](#making-and-updating-a-backup) · [Carrying the old store over](#carrying-the-old-store-over) · [Resends after a lossy restore](#resends-after-a-lossy-restore) · [Versions after a restore](#versions-after-a-restore) · [A store that has gone back, and copies that serve too soon](#a-store-that-has-gone-back-and-copies-that-serve-too-soon) · [Drills](#drills) |
| The cloud's data | [Lost or damaged slots of a log](#lost-or-damaged-slots-of-a-log) · [Lost or damaged editions and blobs, and their repair](#lost-or-damaged-editions-and-blobs-and-their-repair) · [Rollbacks](#rollbacks) · [The feed and promotions](#the-feed-and-promotions) · [Making and deleting regions](#making-and-deleting-regions) · [Repeated admin writes](#repeated-admin-writes) · [Erasure, and the store's time](#erasure-and-the-stores-time) · [Buckets, folders and caches](#buckets-folders-and-caches) |
| Access and load | [Revocations, wipes and keys](#revocations-wipes-and-keys) · [Certificates and file permissions](#certificates-and-file-permissions) · [Bounds on memory and connections](#bounds-on-memory-and-connections) · [Overload, health and failover of nodes](#overload-health-and-failover-of-nodes) |
| Upgrades | [Folders and tablets of earlier releases](#folders-and-tablets-of-earlier-releases) · [Nodes and stores of earlier releases](#nodes-and-stores-of-earlier-releases) |
| Interfaces and tests | [Reading files for an import](#reading-files-for-an-import) · [Exports](#exports) · [Commands and the HTTP API](#commands-and-the-http-api) · [Bindings, and living in an app's process](#bindings-and-living-in-an-apps-process) · [The simulator and the checkers](#the-simulator-and-the-checkers) |

## Open

[The known issues](../../README.md#known-issues) list these as a user meets them.

- [Open bugs](open-bugs.md)
- [A blind delete is not listed if its folder never asks](open-cut-off-delete-is-unlisted.md)
- [Open: a change that was let in can find a disk of a few megabytes full](open-forecast-is-low-on-a-tiny-disk.md)
- [After a restore and a wipe, a lone tablet's correction is listed](open-forgotten-capture-is-listed.md)
- [A store that hangs costs each tablet a handshake every few seconds](open-hanging-store-costs-handshakes.md)
- [Captures that a release before 0.2.0 dropped stay unsent once the log can't vouch](open-adds-dropped-before-the-logs-start.md)
- [Recall is low among all but equal records in many regions](open-duplicates-in-many-regions.md)
- [An earlier open's unsent corrections lose to admin writes after a lossy restore](open-earlier-opens-corrections-lose.md)
- [A fast calendar's capture can still undo a delete after a lossy restore](open-fast-calendar-undoes-a-delete-after-a-loss.md)
- [The names of former regions fill small syncs](open-former-regions-fill-small-syncs.md)
- [A tablet of 0.2.0 gets no more deletes once its unread receipts are lost](open-lost-receipts-of-format-1.md)
- [Searches take seconds after a folder is put back](open-searches-read-the-log-after-a-folder-is-put-back.md)
- [Codes from before 0.4.0 lose recall behind a hundred hidden hits](open-old-codes-behind-hidden-hits.md)
- [Resends undo the writes of a rebooted snapshot from before the nodes' upgrade](open-old-nodes-rebooted-snapshot.md)
- [Python aborts at its exit inside a finalizer](open-python-aborts-at-exit-in-a-finalizer.md)
- [Receipts wait for a store that only reads](open-receipts-wait-for-a-frozen-store.md)
- [After a lossy restore, a second wipe of one name reaches nobody](open-repeated-wipes.md)
- [Reads wait while a rollback reads its log again](open-rollback-reads-its-log-again.md)
- [A record's own content is a conflict if it has no timestamp](open-same-content-from-before-the-enrolment.md)
- [Saturated softmaxes lose recall under l2](open-saturated-softmax-under-l2.md)
- [The simulator's seeds that still fail](open-seeds.md)
- [A slow write that shows no progress times out](open-slow-write-that-shows-no-progress.md)
- [Overloaded nodes take over a minute to reach their capacity](open-tls-at-twice-the-capacity.md)
- [Two wrong clocks make an old disk's delete lose](open-two-wrong-clocks-make-a-delete-lose.md)
- [The unluckiest tablets miss their limits](open-unluckiest-tablets-miss-their-limits.md)
- [Visits a month apart must each carry the list of cells](open-visits-too-short-for-the-cells.md)
- [An upgraded tablet keeps a held capture that another folder overwrote before](open-upgraded-tablet-keeps-an-overwritten-capture.md)
- [A region that has outgrown its tablet's disk stops its deletes](open-growth-stops-deletes.md)
- [What an independent reader found in the changes for speed, and is still open](open-finds-of-a-review.md)
- [Regions go to and fro among nodes that are nearly full](open-regions-go-to-and-fro-among-full-nodes.md)

## A tablet's writes

### Ordering writes under wrong clocks

- [On Windows and Apple's systems, a restart of the app counted as a reboot](boot-had-no-name-outside-linux.md)
- [After 128 opens and a move, an admin write ended an unsent capture](new-region-awaited-no-add.md)
- [A lost tablet won if it synced just after its replacement](lost-tablet-syncs-just-after-its-replacement.md)
- [A survey with old questions lifted a write that was logged](a-survey-with-old-questions.md)
- [An admin write ended captures that waited behind another region's](admin-write-and-another-regions-adds.md)
- [An admin write ended captures that the cloud had never seen](admin-write-over-a-backlog.md)
- [An upsert fell below a delete that another region had logged](upsert-fell-below-a-delete-elsewhere.md)
- [On Android, a restart of the app counted as a reboot](android-hid-the-boot.md)
- [Wrong calendars that leave no trace](calendars-that-leave-no-trace.md)
- [A tablet's check for conflicts was refused as too old](check-for-conflicts-was-refused.md)
- [A new image believed a date from before its enrolment](date-from-before-the-enrolment.md)
- [The dates of many opens never fitted into a short one](dates-never-fitted-a-short-open.md)
- [The first dating of opens lost corrections](dates-that-reversed-writes.md)
- [A failed delete erased the add that followed it](failed-delete-and-retry.md)
- [A failed write's id went to the next write](failed-writes-id-was-reused.md)
- [A correction loses once a fast store's times have come](fast-stores-times-have-come.md)
- [A new image lost to an old release's fast calendar](fast-time-that-had-come.md)
- [An add was lifted above its own delete](lifted-above-its-own-delete.md)
- [A copy lifted an add above the original's delete](lifted-by-a-copy.md)
- [A lifted delete ended its own correction](lifted-delete-ended-its-correction.md)
- [Writes lost to older ones, as lifts guessed at the calendar](lifts-guessed-at-the-calendar.md)
- [A loser isn't counted if its reply is lost and its folder's later write hides the winner](loser-behind-a-later-write.md)
- [Losers to another folder's writes went uncounted](losers-went-uncounted.md)
- [A write that lost in a former region, or to a held add, wasn't counted](losers-with-no-receipt.md)
- [A found tablet's old writes were lifted over its replacement's](old-writes-lifted.md)
- [One write had two times](one-write-had-two-times.md)
- [A patch overwrote an unsent correction](patch-over-an-unsent-correction.md)
- [A seeded tablet beat its replacement](seeded-tablet-beat-its-replacement.md)
- [One slow node let a lost tablet beat its replacement](slow-node-let-a-lost-tablet-win.md)
- [A slightly slow tablet believed one fast node](slow-tablet-believed-a-fast-node.md)
- [A tablet that had missed an outage bore out the store that had missed it too](slow-tablet-bore-out-a-lagging-store.md)
- [A lost tablet that was steadily fast beat its replacement](steadily-fast-lost-tablet.md)
- [A store that began under a fast calendar let a lost tablet win](store-began-under-a-fast-calendar.md)
- [Four faults of the table of writes](table-of-writes-faults.md)
- [A folder downloaded before it heard of its copy's date](two-copies-date-one-open.md)
- [Two live copies of a folder dated one open differently](two-copies-dated-one-open.md)
- [A device's two ids with one key shared their order of writes](two-ids-shared-their-order.md)
- [An outage that the store didn't count dated a correction back](uncounted-outage-dated-back.md)

### Conflicts

- [A capture was overwritten, and no conflict was listed](blind-adds-went-unlisted.md)
- [A conflict kept an erased id](conflict-outlived-its-erasure.md)
- [The list of conflicts kept settled ones, and lost an open one](conflicts-could-not-be-settled.md)
- [A sync succeeded though its check for conflicts had failed](failed-check-passed-for-an-answer.md)
- [After a lossy restore, an import ended a correction unlisted](import-ended-a-correction-unlisted.md)
- [A lone tablet was told of conflicts with itself](lone-tablet-had-conflicts.md)
- [A tablet went on finding a held capture that was overwritten](overwritten-held-capture-stayed.md)
- [An overwritten capture stayed hidden after a restore lost its winner](overwritten-capture-outlived-its-winner.md)
- [A restored folder of a moved tablet listed no conflict](moved-tablets-restored-folder-checked-nothing.md)
- [One damaged slot failed every sync of a tablet with two folders](damaged-slot-failed-a-twins-every-sync.md)

### Retried adds, and keys that are used again

- [A retry was called a conflict if its first try couldn't be read](false-conflict-on-a-read-error.md)
- [An add was dropped because its key had been used in a deleted region](key-of-a-deleted-region.md)
- [A key was free once another write had replaced its capture](key-of-an-overwritten-capture.md)
- [A key was free while its record couldn't be read](key-of-an-unreadable-record.md)
- [An unreadable add was lost if its key was deleted and added again](key-reused-while-unreadable.md)
- [A key's use in another region hid a held capture](key-used-in-another-region.md)
- [A capture arrived twice if the cloud logged its upload late](late-upload-doubled.md)
- [A tablet couldn't delete its capture once a region that it only reads had the id](own-delete-refused.md)
- [A tablet's write hid another writer's record with the same key](own-write-hid-another-writers-record.md)
- [A receipt ended the held capture of another id with the same key](receipts-of-two-ids-with-one-key.md)
- [A retried add was doubled, or not searched, across a reassignment](retry-across-a-reassignment.md)
- [An add that was retried while it was absent arrived twice](retry-of-an-absent-add.md)
- [An admin record's own content was a conflict](same-content-as-an-admin-record.md)
- [A seeded image refused adds and deletes offline](seeded-image-refused-writes.md)
- [An add was dropped as a retry of a merely similar capture](similar-capture.md)
- [A capture hid its own record for good](unconfirmed-capture-hides-its-record.md)
- [A new or converted folder took a write region for one that it only reads](unknown-write-regions.md)

### Missing or damaged files of the capture log and the journal

- [A delete whose file was missing stopped hiding its record, or was never sent](absent-delete-was-undone.md)
- [A deleted capture was searched for good after two outages of its log file](add-in-doubt-missed-its-delete.md)
- [An add waited for an earlier add that had been given up](add-waited-for-nothing.md)
- [A capture that the cloud had confirmed was pending again](confirmed-was-pending-again.md)
- [A torn ledger and one bad sector brought deleted captures back](copies-in-one-sector.md)
- [A copy of a log became a former region](copy-of-a-log-became-a-region.md)
- [One flipped bit undid a delete](damaged-delete.md)
- [A destroyed capture kept a full tablet's answers incomplete](destroyed-capture-kept-a-tablet-incomplete.md)
- [A destroyed write counted as out of reach again](destroyed-write-awaited-again.md)
- [A ledger that went back, or was lost, never sent the writes that uploads had stepped over](disk-from-before-a-step-over.md)
- [A capture was lost after two outages of its log file](doubt-outlived-a-step-over.md)
- [An empty mount point passed for a log with no writes](empty-mount-point.md)
- [An export didn't warn of writes that an earlier open had missed](export-was-silent-on-absent-writes.md)
- [A failed sync left a hole in one file of the journal](failed-sync-left-a-hole-in-the-journal.md)
- [A failed sync of the folder above a tablet's was ignored](failed-sync-of-the-folder-above.md)
- [After a delete during a read error, `get` denied other records](get-denied-a-record-after-a-delete.md)
- [`get` denied a capture whose file was missing](get-denied-an-absent-capture.md)
- [A journal with three faults passed for one that was never written](harmed-journal-passed-for-unwritten.md)
- [A cut file of the journal and one bad sector revived deleted captures](journal-copies.md)
- [A deleted capture showed after a kill, while its delete's files were missing](kill-hid-a-delete-from-the-ledger.md)
- [Captures that were sent late kept a tablet polling](late-captures-kept-polls-short.md)
- [A write that came back undid a later one that was absent](later-write-was-absent.md)
- [A list failed for damage that had cost no record](list-failed-for-damage-to-no-record.md)
- [A list and a get left out captures that they failed to read](list-left-out-unloaded-captures.md)
- [The end of an outage withdrew the report of a real loss](loss-report-withdrawn.md)
- [One failed open of a log file was reported as lost writes](loss-reported-for-one-failed-open.md)
- [A write that came back after weeks deleted a newer capture](old-delete-ended-a-new-capture.md)
- [Read errors that passed destroyed both copies of a ledger](passing-errors-lost-the-ledger.md)
- [A read error that passed made a tablet give up intact captures](passing-read-errors.md)
- [An unreadable capture stopped being pending after a week](pending-for-only-a-week.md)
- [The list of pending captures left out those that couldn't be read](pending-list-left-out-unreadable.md)
- [A record stayed hidden behind a capture that was gone](record-stayed-hidden.md)
- [An add that came back undid a delete that the ledger hadn't seen](recovered-add-undid-an-unseen-delete.md)
- [Writes that came back after an outage were neither synced nor checked for a torn call](returned-writes-not-synced.md)
- [Captures that came back during a request counted as confirmed](returned-writes-taken-for-confirmed.md)
- [The status said `complete` after a search had missed a capture](status-missed-a-failed-read.md)
- [Stepping over an unreadable write lost an add or a delete](stepped-over-writes.md)
- [A stray bit was taken for a lost batch](stray-bit-taken-for-a-lost-batch.md)
- [A stray file in `captures/` kept a tablet from opening](stray-file-among-the-logs.md)
- [A sync returned with a readable add still pending](sync-left-a-returned-add.md)
- [A torn delete was reported as damage after an outage](torn-delete-taken-for-damage.md)
- [One bad sector in an unwritten journal kept a tablet from opening](unwritten-journal-failed-an-open.md)
- [`verify` called a sound tablet damaged after a power loss](verify-after-a-power-loss.md)
- [Four flipped bits undid a delete](vote-on-the-journal.md)
- [What a read error hid passed for absent, or for zeros](zeros-passed-for-data.md)
- [One flipped bit dropped a whole add of zero-padded vectors](zeros-taken-for-a-tear.md)

### Held captures and receipts

- [A damaged log took back a tablet's confirmations](damaged-log-took-back-confirmations.md)
- [On default settings a tablet never caught up](default-mode-never-caught-up.md)
- [An add waited for the whole index of captures to be built again](add-behind-a-rebuild.md)
- [An open waited for the index of captures, at a low priority](an-open-waited-for-a-rebuild.md)
- [A backup's older settings took held captures out of a tablet's searches for good](backup-evicted-captures.md)
- [`get` mixed the captures of two copies of a tablet](capture-replaced-by-another-copy.md)
- [A sync of files succeeded while their folder was missing](absent-outbox-passed-for-empty.md)
- [A damaged file was no longer wanted after a power loss](damaged-file-was-no-longer-wanted.md)
- [A repeated want was lost with the power](repeated-want-was-lost.md)
- [Shared captures were evicted as if they were held](evicted-as-held.md)
- [A deleted capture returned after a wipe and an old bundle](forgotten-delete-and-old-bundle.md)
- [Uploads stopped behind 256 streams that had no write left](forgotten-streams.md)
- [`get` mixed two captures](get-of-two-captures.md)
- [A lost shared capture ended a newer held one](held-capture-before-the-restore.md)
- [A held capture hid the record that another copy of its tablet had shared](held-capture-hid-another-copys-record.md)
- [Records vanished from complete answers during a large add](large-add-hid-records.md)
- [A capture that was sent late displaced a newer held one](late-capture-displaced-a-newer.md)
- [Lowering `keep_captures` blocked adds for 25 s](letting-many-captures-go.md)
- [Reading receipts again took a tablet back to an old version](rereading-receipts-of-an-old-version.md)
- [A restored folder sent all its writes again, and counted false losers](restored-folder-counted-false-losers.md)
- [Wrong calendars expired originals early or never, and stopped the daily check](tablet-clocks.md)

### Moves and former regions

- [The audit missed some reassignments](audit-missed-reassignments.md)
- [The bundle of a move was dropped](bundle-of-a-move-was-dropped.md)
- [A delete skipped a former region if the new one had the id too](delete-in-two-regions.md)
- [A delete missed a former region that the folder knew too little of](delete-missed-a-former-region.md)
- [A delete missed a region that the tablet didn't know yet, or had only read](delete-missed-a-new-region.md)
- [Captures were dropped when a restore undid a reassignment](forbidden-region-after-a-restore.md)
- [Deletes never reached a former region whose folder was missing](former-log-missed-deletes.md)
- [A running tablet never offered a former region's lost captures again](former-region-after-a-restore.md)
- [A moved tablet could read its old regions for good](move-that-never-ended.md)
- [A tablet searched an old region whose deletes it no longer got](moves-that-the-tablet-never-heard-of.md)
- [The cloud forgot moves that were under way](moves-were-forgotten.md)
- [A confirmed delete followed a moved tablet, and destroyed its correction](old-delete-ended-a-moved-correction.md)
- [A sync could succeed without its new region](reassignment-as-a-sync-ends.md)
- [A wipe kept a delete from following its tablet](wipe-erased-a-delete-that-had-to-follow.md)
- [A moved tablet with an erased folder sent its captures to the region that it had left](erased-folder-wrote-to-the-tokens-region.md)

## A tablet's disk and sync

### Files

- [A delete erased a new file, and a share or a late write brought a deleted one back](calls-on-a-file-had-no-order.md)
- [A deleted file stayed in tablets' caches](deleted-file-stayed-in-caches.md)
- [Wanting a cached file failed every sync of files](cached-file-failed-each-sync.md)
- [A fast clock on the operator's machine erased every photo](fast-clock-erased-new-files.md)
- [A hanging or full place of files stopped more than files](files-took-a-nodes-threads-and-disk.md)
- [A list of files skipped most on a bucket with no order, and failed on Python 3.10](list-of-files-assumed-too-much.md)
- [A photo was shared though its region had held meanwhile](photo-was-shared-after-a-hold.md)
- [The place of the files was opened once, and trusted](place-of-files-was-trusted.md)
- [Revoked keys and tokens went on writing files, and the audit knew nothing of files](revoked-callers-wrote-files.md)
- [A tablet's unsent photos counted nowhere](unsent-files-counted-nowhere.md)
- [A delete by age read the marks of every file](delete-by-age-read-every-mark.md)

### Full and read-only disks

- [Syncs, bundles and files filled the disk, and captures were refused](every-writer-had-its-own-check-for-room.md)
- [A bundle that had no room kept deletes from a full disk](bundle-blocked-deletes.md)
- [On a full disk a tablet searched only its newest captures](captures-beyond-the-memtable.md)
- [A full disk took no delete after a restore](comparison-on-a-full-disk.md)
- [The first record of an empty region kept a delete off a nearly full disk](empty-index-kept-a-delete-out.md)
- [A full disk dropped the held captures of a region that was left](full-disk-and-a-left-region.md)
- [A sync succeeded while a full disk kept captures from being logged again](full-disk-hid-owed-captures.md)
- [With no free inodes, deletes stopped before 85 KB](inodes-went-to-another-app.md)
- [A disk with no free inodes kept the cloud's deletes out](no-inodes-kept-deletes-out.md)
- [A new region on a full disk kept a tablet from opening](no-room-for-a-folder.md)
- [A tablet on a read-only disk could not start](read-only-disk-kept-a-tablet-down.md)
- [A tablet on a read-only disk could not be exported or verified](read-only-rescue.md)
- [A rebuild filled the disk and kept it full](rebuild-filled-the-disk.md)
- [Another app took the reserve, and deletes stopped](reserve-lost-to-another-app.md)
- [A tablet didn't open on an f2fs that had stopped](stopped-f2fs.md)
- [On a full disk, syncs with a timeout never brought a delete](timeout-lost-a-download-in-memory.md)
- [Sound captures stayed out of searches while a repair couldn't be written](unsaved-repair-hid-captures.md)

### Damage to an index

- [Bytes that changed after their check gave wrong complete answers](checks-never-lapsed.md)
- [With a crash reporter installed, an unreadable page ended the process](crash-reporters.md)
- [A failed commit forgot the damage that it had found](damage-found-by-a-failed-commit.md)
- [Damaged leaves hid records from complete answers](damaged-leaves-hid-records.md)
- [A harmless bad sector left the next open incomplete](harmless-sector-was-saved-as-damage.md)
- [An open over a bad sector left answers incomplete](incomplete-after-an-open-over-a-bad-sector.md)
- [A missing segment let its name and its numbers be used again](missing-segments.md)
- [An old snapshot's failed pages made a sound index pass for damaged](old-snapshot-marks-damage.md)
- [One failed open erased a sound file of a replica](one-failed-open-erased-a-file.md)
- [A read error during a first download left records twice](read-error-doubled-first-records.md)
- [One file that the system refused kept a tablet from opening](refused-files.md)
- [Read errors that lasted through an open cost hours of download](refused-reads-at-an-open.md)
- [A file removed from a running tablet's index failed every sync](removed-index-files.md)
- [On Windows, replacing a bad sector could end the process](repair-on-windows-raced.md)
- [A replica that had gone back behind a bundle was searched](replica-behind-a-bundle.md)
- [Damage to a replica failed the list of pending captures](replica-damage-stopped-pending-list.md)
- [One flipped bit made filtered searches panic](short-liveness-bitmap.md)
- [A second of read errors made a running tablet drop its sound records](short-outage-dropped-sound-records.md)
- [A bit that flipped in a filter shard after its check hid matches](small-shard-flipped.md)
- [A stray file stopped every wipe, or every download](stray-files-stopped-a-wipe.md)
- [Very many unreadable pages ended the process](too-many-pages-of-zeros.md)
- [One file of an index that couldn't be opened kept a tablet from opening](unusable-index-files.md)
- [An index's folder that couldn't be used kept a tablet from opening](unusable-index-folders.md)

### Downloads and bundles

- [A bundle that was made after a restore hid a tablet's own captures](bundle-after-restore.md)
- [A bundle gave a version to a tablet that had forgotten its uploads](bundle-and-forgotten-uploads.md)
- [A bundle that was resumed on another release was corrupt](bundle-resumed-on-another-release.md)
- [Records with colliding hashes stopped a region's tablets, or outlived their delete](colliding-hashes.md)
- [A damaged copy in a caching proxy stopped downloads for good](damaged-copy-in-a-proxy-stopped-downloads.md)
- [One region's long download kept another's deletes waiting](download-kept-another-region-waiting.md)
- [A tablet that had seen its region empty got no first download](empty-replica-got-no-first-download.md)
- [A kill while seeding took a whole tablet's version away](kill-while-seeding.md)
- [A missing bundle kept a used folder from opening](missing-bundle-stops-an-open.md)
- [An old bundle and a first download were taken for each other](old-bundle-and-a-first-download.md)
- [One region's failure kept a sync from the others](one-region-starves-another.md)
- [A download kept dropped outlines, and the tablet was killed](outlines-pinned-by-a-download.md)
- [An app that suddenly took much memory was killed beside outlines](sudden-allocation-beside-outlines.md)
- [Upkeep derived lost outlines again and again](outlines-derived-again-and-again.md)
- [Patching every payload sent a tablet its whole region](patches-resent-the-region.md)
- [Planes were doubled in a download](planes-doubled-in-a-download.md)
- [A filtered search after a cold start read tens of thousands of codes from the disk](filter-after-a-cold-start.md)
- [Each step of a sync waited for versions that it would not get](polls-waited-for-the-head.md)
- [Finer codes held up the deletes from before them](finer-codes-held-up-deletes.md)
- [A first download's progress counted only whole batches](progress-counted-whole-batches.md)
- [One region could use up every sync](regions-starved-in-a-sync.md)
- [A step that the cloud couldn't serve was tried for ever](step-that-the-cloud-cannot-serve.md)
- [A tablet's unsent capture kept it from downloading while the store only read](unsent-capture-stops-downloads.md)
- [Outlines were derived anew each time that an app took memory](outlines-derived-anew-at-each-burst.md)
- [Planes got capped apps killed at every start](planes-killed-capped-apps.md)
- [Upkeep never ended on a capped tablet with several regions](upkeep-never-ended-under-a-cap.md)
- [Worn planes could stay for good after a branch divided](worn-planes-stayed-after-a-branch-divided.md)

### Short visits, small budgets and cut links

- [Backlogs froze behind nginx](backlog-froze-behind-nginx.md)
- [A sync went over its byte budget](byte-budget-overshot.md)
- [Long waits in the tuning stopped the daily check or the sync](extreme-tunings.md)
- [The fixed counts in a device's code](fixed-counts.md)
- [No capture arrived if eight didn't fit between two cuts](frames-never-shrank.md)
- [Frames stayed too long with two backlogs, or in a short-lived app](frames-of-two-regions-and-short-lives.md)
- [After a brief cut, the status had its error for the rest of a download](last-error-outlasted-its-cause.md)
- [A long sync didn't count as the last sync](last-sync-stayed-unset.md)
- [The time of the last sync could be days too late](last-sync-time-was-too-late.md)
- [Requests grew with a tablet's past, until none got through](requests-grew-with-the-past.md)
- [A comparison's request didn't fit between two cuts](requests-longer-than-a-stretch.md)
- [A tablet with short visits never finished a large step](short-visits.md)
- [After 200 opens, an open with one small sync never uploaded](survey-never-fitted-a-short-open.md)
- [A survey's reply outgrew small syncs](surveys-reply-outgrew-small-syncs.md)
- [A sync overran its timeout on a slow disk](sync-waited-for-a-slow-disk.md)
- [Syncs that were shorter than a flush brought no delete](syncs-shorter-than-a-flush.md)
- [Syncs went round in circles, or forgot a frozen node](syncs-that-got-nowhere.md)
- [Over TLS, a link that was often cut carried nothing](tls-on-a-brief-link.md)

### Leaving a lost node, and backing off

- [A brief cut between nodes kept deletes from idle tablets](brief-cut-delayed-deletes.md)
- [A busy region's tablet stopped expecting zeros after one loss](busy-region-stopped-expecting-zeros.md)
- [A second silently lost node kept a delete from idle tablets for 54 s](second-lost-node-went-unseen.md)
- [A balancer with no nodes drew a handshake a second from each tablet](dropped-handshakes-never-backed-off.md)
- [A gateway's refusal was taken for the cloud's](gateway-refusal-taken-for-the-clouds.md)
- [A held poll missed a delete, on a writer that one node passed over](hold-on-a-writer-that-is-passed-over.md)
- [One cut kept a tablet on a slow node](kept-on-a-slow-node.md)
- [A login page in the clear was asked every second](login-page-in-the-clear.md)
- [A silently lost node kept deletes from idle tablets for 55 s](lost-node-held-polls.md)
- [Overlapping uploads made a lost node slow to notice](overlap-made-replies-late.md)
- [A paused node slowed the next failover](paused-node-slows-failover.md)
- [Leaving a paused writer took most of a tablet's five seconds](paused-writer-left-no-slack.md)
- [A tablet never backed off from refusals that differ](refusals-that-differ.md)
- [Short syncs never got past their region's lost writer](short-syncs-waited-for-a-lost-writer.md)
- [A slow moment on the link put off the next failover](slow-moment-put-off-a-failover.md)
- [A slow poll put the next failover of downloads off](slow-poll-put-off-a-failover.md)

## Search

### Recall: codes that were too coarse

- [A tablet's own captures lost recall on data that needs fine codes](captures-had-no-trial.md)
- [A region's easy records hid a hard kind from its trial](easy-records-hid-a-hard-kind.md)
- [Weak directions went untried in replaced records, and if they were very weak](weak-directions-untried.md)
- [Tablets downloaded new codes that were no better](new-codes-that-were-no-better.md)
- [The remedy for old codes undid tablets' deletes and corrections](remedy-for-old-codes-undid-writes.md)
- [Captures that a few huge directions dominate lost recall under dot](captures-with-huge-directions.md)
- [A coarse code ranked behind its finer near-duplicates](coarse-code-ranked-last.md)
- [Codes were too coarse for short l2 queries, and under dot with huge dimensions](codes-too-coarse-for-some-queries.md)
- [Thousands of copies of a vector stalled the encoder, and got coarse codes](copies-stalled-the-encoder.md)
- [Queries of bounded or sparse small dimensions missed their neighbours](crowded-dimensions.md)
- [Records of a new kind escaped the recall check](drift-escaped-the-recall-check.md)
- [A faint category lost recall under a heavy weight](faint-category-lost-recall.md)
- [A few small dimensions were drowned by many huge ones](few-small-dimensions.md)
- [Frames that came one at a time into a swollen cell lost recall](frames-in-a-swollen-cell.md)
- [Half precision lost vectors that have a large offset](half-precision-with-a-large-offset.md)
- [Half precision lost vectors whose dimensions have different large offsets](half-precision-with-uneven-offsets.md)
- [Recall was just under 0.95 behind a hundred hidden hits in a large region](hidden-hits-in-a-large-region.md)
- [Importing a region again mended none of its old codes](importing-again-mended-no-code.md)
- [Recall was low where a huge value marks missing readings](marks-of-missing-values.md)
- [Means of shifted unit vectors missed their neighbours](means-in-a-thin-shell.md)
- [Near-duplicates in several indexes were ranked wrongly](near-duplicates-in-several-indexes.md)
- [Near-ties at a score of zero were ranked by the codes' noise](near-ties-at-zero.md)
- [Some near-ties were excused though they could be mended](near-ties-that-could-be-mended.md)
- [Recall falls behind a filter that hides the best hits, and under a heavy weight](recall-behind-hidden-hits.md)
- [Tiny values lost their neighbours under dot](tiny-values-under-dot.md)
- [Recall was low along directions that are fifty times weaker than the rest](very-weak-directions.md)
- [Very weak directions lost recall in a region that upserts filled](weak-directions-by-upserts.md)
- [Paced codes left recall low for days or months](paced-codes-left-recall-low.md)
- [A rollback or a restore undid a recoding](rollback-undid-a-recode.md)

### Recall: leaves, and ending a search

- [A filter lost hits at widths that the rotation mixes poorly](screen-took-half-a-point-for-a-fair-sample.md)
- [Tiny distances lost recall under l2](tiny-distances-under-l2.md)
- [A calibration that failed was installed anyway](failed-calibration.md)
- [Searches during a large first download lost recall](first-download-lost-recall.md)
- [A first search in the background fixed the helpers for good](first-search-fixed-the-helpers.md)
- [Hard queries stopped too soon on small indexes](hard-queries-on-small-indexes.md)
- [Near-copies at the centre of a wide leaf were missed](near-copies-in-a-wide-leaf.md)
- [Records on a new topic were missed until the next rebuild](new-topics-were-missed.md)
- [Under dot, a stored vector didn't find its own record](own-vector-under-dot.md)
- [Rebuilds made no spilled copies](rebuilds-spilled-nothing.md)
- [Searches of mixed data stopped too soon](searches-stopped-too-soon.md)
- [The second bit lost recall far from the origin](second-bit-far-from-the-origin.md)
- [Queries that shared an offset lost recall among records on a line](shared-offset-on-a-line.md)
- [A thin shell's probes missed its crowd](shell-probes-missed-the-crowd.md)
- [Small topics were missed after a rebuild](small-topics-after-a-rebuild.md)
- [Two words missed their documents in a large sparse index](sparse-queries.md)
- [One far outlier made a scan take blocks in any order](threshold-beside-an-outlier.md)
- [Queries for a weak trait stopped too soon](weak-traits.md)
- [A delta cleared its leaf's radius](delta-cleared-a-leafs-radius.md)

### Words and asset codes

- [An abbreviation's stop passed for a decimal point](abbreviations-stop-passed-for-a-decimal-point.md)
- [Some ambiguous strings had only one reading](ambiguous-strings-had-one-reading.md)
- [A code inside a longer word was lost once another record had it alone](code-in-a-longer-word-was-dropped.md)
- [A common word pushed the nearest records out](common-word-pushed-the-nearest-out.md)
- [`match` missed a fraction after a colon or a quote](fraction-after-a-colon-was-missed.md)
- [Guessed codes crowded out the right hits](guessed-codes-crowded-out-the-hits.md)
- [`match` dropped a leading decimal point](leading-decimal-point-was-dropped.md)
- [`101` missed `poles 98,101 require paint`](list-before-a-verb.md)
- [Lists, long numbers and suffixes hid words](lists-thousands-and-suffixes-hid-words.md)
- [`BREAKER-7613` gave `BREAKER 7613` no bonus](long-label-with-a-space-got-no-bonus.md)
- [What `match` found depended on a payload's case](match-depended-on-case.md)
- [`match` passed other numbers](match-passed-other-numbers.md)
- [`match` passed Chinese strings that lack the word](match-passed-scattered-pairs.md)
- [Punctuation after a list or a code passed for a unit](punctuation-passed-for-a-unit.md)
- [A fraction in quotes matched the whole number](quoted-fraction-matched-the-whole-number.md)
- [A record outside the search kept a typo from being forgiven](record-outside-the-search-stopped-a-typo.md)
- [`M12` missed `M12x50mm`](sizes-taken-for-hashes.md)
- [A suffix hid a code that is written with a space](suffix-hid-a-spaced-code.md)
- [Symbols and marks hid the words beside them](symbols-and-marks-hid-words.md)
- [`text` found nothing in a payload that is a string or a list](text-skipped-strings-and-lists.md)
- [With a vector, hundreds of records that tie on their words lost the best hits](tied-words-lost-the-best-hits.md)
- [A twin of the query, or a burst of frames, upset common words](twins-and-bursts-upset-common-words.md)
- [Typos outranked a code once it was indexed](typos-outranked-an-indexed-code.md)
- [Payloads whose names vary filled the disk and slowed words](varied-paths-filled-the-disk.md)
- [`match` took a quantity for a list](verb-passed-for-a-plural.md)

### Filters, pages and lookups

- [A delete before a time took later records, and a word passed for a zone](times-were-compared-as-text.md)
- [A copy of an own capture was called a different record](copy-of-an-own-capture-was-called-different.md)
- [`get` and `like` took two regions' records for one](fingerprint-made-two-records-one.md)
- [`get` gave another region's record](get-gave-another-regions-record.md)
- [A search in the cloud was like a record that its version lacked](like-across-versions.md)
- [Under `f16`, `like` refused a copy that `get` gave](like-refused-a-copy-in-half-precision.md)
- [The limits of a text and of a cursor counted the wrong things](limits-counted-the-wrong-things.md)
- [`cellsync search --after` couldn't be run past about 6,100 hits](long-cursor-fitted-no-argument.md)
- [A filter on a 20-digit number matched its neighbours](long-integers-in-filters.md)
- [Pages lost a whole group after a patch](page-lost-a-patched-group.md)
- [Pages skipped a second region's record under the tablet's name](page-skipped-a-second-regions-record.md)
- [Paging across a move skipped another region's record](paging-across-a-move-skipped-a-record.md)
- [Paging across a move skips a new capture](paging-skips-a-new-capture.md)
- [A filter with one field twice dropped its first test](repeated-filter-field-dropped-a-test.md)
- [A search of all regions mixed versions](rounds-mixed-versions.md)
- [Searches took two things with one 64-bit hash for the same](searches-took-equal-hashes-for-one.md)
- [A range of times depended on how they were spelled](times-were-compared-as-text.md)

## Backups and restores

### Making and updating a backup

- [A backup had a new region's name and tablets, but not its log](backup-lacked-a-new-region.md)
- [A finished backup was refused after a power loss](backup-mark-came-back.md)
- [A backup over a slow link never ended](backup-repeated-its-transfers.md)
- [A backup kept erased records in a bucket with versioning](backup-to-a-versioned-bucket.md)
- [A backup succeeded with whole regions missing](backup-with-holes.md)
- [A backup succeeded without an object of uploads](backup-without-an-upload.md)
- [A store that served past damage couldn't be backed up](backups-of-a-store-that-serves-past-damage.md)
- [Two backups or restores spoilt each other](commands-excluded-nobody.md)
- [A copy of a damaged backup left whole regions out](copy-left-regions-out.md)
- [A slot that a lapsed update had sent landed in the restored backup](lapsed-updates-slot-lands-late.md)
- [Late writes of `backup` spoiled a finished backup](late-writes-spoiled-a-backup.md)
- [After one lost edition, a backup that was called sound couldn't be restored](older-checkpoint-hides-a-lost-edition.md)
- [One bad read stopped all updates of a backup](one-bad-read-stopped-updates.md)
- [A backup that was resumed after a restore kept the lost history](resumed-backup-kept-a-lost-history.md)
- [An update takes a confirmed rollback out of a sound backup](update-dropped-a-rollback-from-the-backup.md)
- [A failed update erased a backup's regions](update-erased-regions.md)
- [After a restore, an update ruined the other backup](update-from-another-history.md)
- [An update refused a store with a newly harmed edition or epoch](update-refused-a-harmed-edition.md)
- [An update refused a store that had lost its newest epoch, or two editions](update-refused-lost-epochs-and-editions.md)
- [An update copied a damaged blob, and exited 0](update-took-a-damaged-blob.md)
- [An update traded sound captures for zeros](update-traded-captures-for-zeros.md)
- [An update overwrote a backup's sound attachment with zeros](update-zeroed-a-sound-attachment.md)
- [An update that had lost its claim overwrote a restored copy's slot](writes-after-a-lapsed-claim.md)

### Carrying the old store over

- [A snapshot's old decisions beat later writes](snapshots-old-decisions.md)
- [A deleted record returned after three restores](third-restore-forgot-a-delete.md)
- [The manual's repeats undid deletes and corrections](repeats-after-a-restore-undid-later-writes.md)
- [An audit cursor from before a restore skipped entries](audit-cursor-after-restore.md)
- [Tablets refused the tokens of a backup from before the first write](backup-from-before-the-first-write.md)
- [A restore overrode calls about tablets and the collection](calls-before-the-restore.md)
- [A capture that a restore had carried over was logged again, and undid its delete](carried-capture-was-logged-again.md)
- [How a restore carries a lost history over](carrying-a-lost-history.md)
- [`verify` and a whole restore passed over the list of conflicts](conflicts-were-left-out-of-restores.md)
- [A restore missed a delete, and named a promotion that had to be repeated](restore-named-the-wrong-writes.md)
- [A restore undid writes that only its copy had](copy-ahead-of-the-lost-store.md)
- [A saved cursor hid the promotions that a restore had undone](cursor-hid-undone-promotions.md)
- [A delete from before a restore came back in the next one](early-delete-came-back.md)
- [A damaged note made a restore overrule tablets' writes](harmless-damage-counted-as-loss.md)
- [A restore took a lost store that had gone back for a whole one](lost-store-that-went-back.md)
- [Restoring a newer backup undid that backup's own decisions](newer-backup-after-a-lossy-restore.md)
- [A running node worked against a restore](nodes-beside-a-restore.md)
- [A backup of over 30 days kept its own assignments](old-backup-kept-its-assignments.md)
- [A restore orders a closed cloud's wipe again](old-pending-wipe-was-ordered-again.md)
- [A backup's old deletion or setting beat a later history](older-decisions-of-a-backup.md)
- [An add that had gone to the feed alone was doubled by a restore](overtaken-add-doubled-by-a-restore.md)
- [A delete that a backup owed ended a later capture](owed-delete-ended-a-later-capture.md)
- [A patch that a backup took before `restore` ran was overwritten](patch-before-the-restore.md)
- [A store that an earlier restore had replaced passed for the lost one](replaced-store-passed-for-the-lost-one.md)
- [A restore beside a running node deleted a new capture](restore-beside-a-node.md)
- [A restore changed capture modes in three more ways](restore-changed-capture-modes.md)
- [A restore dropped confirmed captures that only the lost store had](restore-dropped-captures.md)
- [A restore dropped entries of the audit](restore-dropped-the-audit.md)
- [A restore turned `--drop-first` into a plain move](restore-forgot-drop-first.md)
- [Backups and restores forgot what no log holds](restore-forgot-notes.md)
- [One damaged slot cost a restore a whole region's deletes](restore-from-a-damaged-store.md)
- [A restore said nothing of a damaged slot of the lost audit](restore-hid-a-damaged-audit-slot.md)
- [A restore left a backup's damaged note of a request](restore-left-a-damaged-request-note.md)
- [A restore that stopped listed only its first loss](restore-listed-one-loss.md)
- [A restore lost the regions that were made or remade after the backup](restore-lost-new-regions.md)
- [A restore made regions that tablets were only enrolled ahead of](restore-made-awaited-regions.md)
- [A restore succeeded on a store that it had left damaged](restore-never-checked-its-result.md)
- [Going back to Monday's backup and then to Tuesday's revived deletes](restore-of-a-replaced-history.md)
- [A restore recorded its progress too soon, and not at all](restore-progress.md)
- [A restore read each lost slot again, one at a time](restore-read-lost-slots-one-by-one.md)
- [A restore of an older backup took a promoted capture from its tablet](restore-took-a-promoted-capture.md)
- [Three restores stopped though the lost store was sound](restores-that-stop.md)
- [A capture that a restore revived was a hit twice](revived-capture-was-a-hit-twice.md)
- [After a restore, revoking a key's name left one of its keys working](revoked-name-still-worked.md)
- [A restore forgot a tablet's backlog](salvage-forgot-a-backlog.md)
- [A salvaged region took a cursor past undone promotions](salvage-took-a-cursor-past-promotions.md)
- [A restore logged an old patch once more, at its end](salvaged-repeat-was-logged-again.md)
- [A second whole restore brought back a record that a snapshot had overwritten](second-restore-forgets-a-delete.md)
- [A second restore repeated the lost rollback and deletes](second-restore-repeated-itself.md)
- [A whole restore undid a patch that both stores had](whole-restore-drops-a-repeat.md)
- [Writes that a backup took before `restore` ran got in its way](writes-before-the-restore.md)
- [The manual's repeats undid deletes, as nothing said what the restore had kept](repeats-of-writes-that-a-restore-had-kept.md)

### Resends after a lossy restore

- [Admin writes starved a resend](admin-writes-starved-a-resend.md)
- [A tablet forgot its delete once a restore had set the store's time back](delete-forgotten-after-the-stores-time-went-back.md)
- [After a lossy restore, a token could share in a region that was set to hold](false-resend-is-shared.md)
- [An old tablet's fast calendar undid a delete after a lossy restore](fast-old-tablets-resend-undid-a-delete.md)
- [A delete for a region that a restore has forgotten ends a later record there](forgotten-repeat-ends-a-later-record.md)
- [A lost reply let a restore share a held capture](lost-reply-shares-a-held-capture.md)
- [A newer snapshot's old writes undid later captures](newer-snapshot-undoes-later-captures.md)
- [A resend undid a snapshot's deletion of its region](resend-undid-a-regions-deletion.md)
- [Resends named the wrong last reply, and undid a snapshot's own writes](resends-misjudge-the-last-reply.md)
- [Shared captures were held again only if the backup's region had no write](resends-to-a-new-region-are-held.md)
- [A resend undid what a restored cloud had confirmed](resends-undid-admin-writes.md)
- [Resends undid a snapshot's own writes](resends-undo-a-snapshots-writes.md)
- [A capture that was sent again undid a write to the restored store](resent-capture-undid-a-write.md)
- [Captures that were sent again before a restore took the backup's mode](resent-captures-changed-mode.md)
- [Shared captures were held when they were sent again](resent-shared-captures-were-held.md)
- [After a second lossy restore, an old delete takes a later capture](second-loss-repeats-an-old-delete.md)
- [After two lossy restores, a resend undid a patch](second-loss-undoes-a-patch.md)
- [A restore under a slow calendar let resends win](slow-restore-let-resends-win.md)
- [A restore's floor was missing for some names, too high for others, and forgotten](time-floors.md)
- [An earlier open's unanswered correction undid a snapshot's delete](unanswered-correction-of-an-earlier-open.md)
- [An unanswered correction undid a snapshot's delete](unanswered-correction-undid-a-snapshots-delete.md)
- [A held capture that was never confirmed took the backup's mode](unanswered-held-capture.md)
- [Captures that no cloud had were treated as lost ones](unconfirmed-writes-passed-for-lost.md)
- [An unsent correction lost if the restored region had no write of its tablet](unsent-correction-of-a-tablet-without-writes.md)
- [A lossy restore made unsent and converted writes lose](unsent-writes-lost-to-a-restore.md)
- [A repeated delete ended a later capture, and nothing said so](repeated-delete-ended-a-later-capture.md)

### Versions after a restore

- [One false version in a poll stranded the fleet](false-version-stranded-the-fleet.md)
- [Without the lost store, a newer region's versions began again at 1](new-region-after-a-vanished-store.md)
- [A step finished with the receipts of another history](receipts-of-another-history.md)
- [A restore soon after two others lowered the versions](restore-lowered-versions.md)
- [A table from another history was believed](table-of-another-history.md)
- [A lossy restore could land below versions that were issued](versions-ahead-of-a-lossy-restore.md)

### A store that has gone back, and copies that serve too soon

- [A store that had gone back and only read left other nodes open](frozen-snapshot-left-nodes-open.md)
- [A backup's bundle forked the tablet that it seeded](bundle-of-a-backup.md)
- [A closed cloud took the names of lost slots](closed-cloud-forked-its-logs.md)
- [A dead node's heartbeat keeps lost objects from being put back](dead-heartbeats-spoilt-putting-back.md)
- [A tablet with no replica missed that the store had gone back](fork-unseen-without-a-replica.md)
- [After a store went back, a tablet asked about one stream at a time](going-back-one-stream-at-a-time.md)
- [Lost objects that were put back after a revocation left no known way out](lost-objects-added-after-a-revocation.md)
- [One lost slot closed the cloud for good](lost-slot-closed-the-cloud-for-good.md)
- [A snapshot from before the last restore was never closed](older-snapshot-stayed-open.md)
- [A tablet took a backup's assignment before the restore](tablet-took-a-backups-assignment.md)
- [Tablets synced with a backup before its restore](tablets-met-an-unrestored-backup.md)

### Drills

- [A bundle from a restore drill took over a live tablet](bundle-of-a-drill.md)
- [Drills and real restores ran on each other's stores](drill-and-real-restore-mixed.md)
- [A drill could harm the live cloud in three ways](drill-reached-the-live-cloud.md)
- [An earlier release's bundle of a restore drill was still taken](earlier-bundle-of-a-drill.md)
- [A drill beside a busy cloud reported a loss](false-loss-in-a-drill.md)
- [An update from a drill's copy ruined the backup](update-from-a-drill.md)

## The cloud's data

### Lost or damaged slots of a log

- [Sound slots behind a damaged one couldn't be read](sound-slots-behind-a-damaged-one.md)
- [A repair said `sound` without the backup's writes](repair-left-out-the-backups-writes.md)
- [A repair brought back another region's erased records](repair-took-an-erased-object-of-uploads.md)
- [Writes were confirmed behind a damaged last slot](confirmed-behind-a-damaged-last-slot.md)
- [A damaged floor stopped its log](damaged-floor-stopped-a-log.md)
- [One overdue call started trials of the store for good](endless-trials.md)
- [A feed stopped for good at a lost upload](feed-stopped-at-a-lost-upload.md)
- [A gap in a log passed for its end](gap-in-a-log.md)
- [A held poll behind a lost slot ended in step](held-poll-behind-a-gap.md)
- [A lost newest floor stops the feed, promotions and backups](lost-floor.md)
- [Missing objects passed for a history that never was](missing-objects-passed-for-no-history.md)
- [A running node just behind a lost slot gave stale reads](running-node-behind-a-gap.md)
- [A setting hid a lost slot, and a whole restore then revived its delete](setting-hides-a-lost-slot.md)
- [A running node just behind two lost slots gave stale reads](stale-reads-behind-two-lost-slots.md)
- [Writes that took the numbers of lost, published slots never took effect](writes-after-a-lost-published-slot.md)

### Lost or damaged editions and blobs, and their repair

- [A node did without blobs that a repair had put back](node-did-without-repaired-blobs.md)
- [One damaged edition stopped its region](damaged-edition-stopped-a-region.md)
- [A damaged epoch stopped every new region](damaged-epoch-stopped-new-regions.md)
- [An edition that was put back cost its successors their blobs](edition-that-was-put-back.md)
- [An export broke off at a blob that could be made again](export-broke-off-at-a-mendable-blob.md)
- [An export gave the previous version after the newest edition was lost](export-went-back-after-a-lost-edition.md)
- [A hasty repair gave sound blobs up as lost](hasty-repair-gave-up-sound-blobs.md)
- [A listed but unfound blob stops its region, though it could be made again](listed-blob-was-not-made-again.md)
- [A lost edition and its checkpoint silently undo a confirmed rollback](lost-checkpoint-undid-a-rollback.md)
- [A lost edition forked a tablet whose region had been made again](lost-edition-forked-a-tablet-of-a-remade-region.md)
- [A lost edition forked tablets for good](lost-edition-forked-tablets.md)
- [A lost newest edition forked a tablet that was seeded with it](lost-edition-forks-a-seeded-tablet.md)
- [A lost edition silently undoes a confirmed rollback](lost-edition-undid-a-rollback.md)
- [A lost edition and a lost blob silently undid a confirmed rollback](lost-edition-undoes-a-rollback.md)
- [Mending overwrote a sound blob](mending-spoilt-a-blob.md)
- [One region's listed but unfound blob stops the repairs of other regions](one-blob-stopped-other-regions-repairs.md)
- [A region that has lost both its originals and its cells publishes no delete](originals-and-cells-both-lost.md)
- [A node once stopped publishing an import](publication-that-stopped.md)
- [A read got 500 for a blob that the node was about to make again](read-of-a-mendable-blob.md)
- [A repair brought erased records back in silence](repair-brought-back-erased-records.md)
- [A backup lacked the copies of floors](backup-lacked-copies-of-floors.md)
- [A repair took a control slot of another history](repair-took-another-historys-slot.md)
- [Seconds of false 404s had sound blobs given up](sound-blobs-given-up-after-404s.md)
- [Three gaps in repairs](three-gaps-in-repairs.md)

### Rollbacks

- [A restore that accepts a lost slot undoes an earlier rollback](accepted-loss-undid-a-rollback.md)
- [A download of overwrites went on after their rollback](download-of-rolled-back-overwrites.md)
- [A full tablet didn't get a held capture back from a rollback that it had no room to hear of](full-disk-drops-an-ended-capture.md)
- [A rollback left held captures ended](held-capture-after-a-rollback.md)
- [One damaged edition and a kill during a rollback stopped a region](killed-rollback-to-a-damaged-edition.md)
- [A restore refused a lost rollback whose version was by then over seven days old](late-restore-dropped-a-rollback.md)
- [A restore and a rollback, in either order, revived deleted captures](restore-and-rollback-revived-deletes.md)
- [A restore expired the version of a rollback that it was carrying over](restore-expired-its-own-rollback.md)
- [A restore undid a snapshot's rollback](restore-undid-a-snapshots-rollback.md)
- [A rollback that waited brought a deleted region back](rollback-across-a-deletion.md)
- [A rollback changes nothing once a damaged edition is put back](rollback-did-nothing-after-an-edition-was-put-back.md)
- [A rollback held up reads while it read the log again](rollback-held-up-reads.md)
- [A rollback to a damaged version stopped its region for good](rollback-to-a-damaged-version.md)
- [A rollback to a version of a lost history gave another version's records](rollback-to-a-lost-version.md)
- [A rollback went to a version that a snapshot had made again](rollback-to-a-reused-version.md)
- [Tablets downloaded records that they had, after a rollback](rolled-back-records-downloaded.md)
- [A short retention lost a capture to a rollback](short-retention-and-a-rollback.md)
- [A rollback erased the only copy of a promoted capture](rollback-erased-an-expired-promotion.md)

### The feed and promotions

- [The manual's commands acknowledged captures that `promote` had refused](refused-promotion-was-acknowledged.md)
- [A reading of a busy feed never ended](busy-feed-never-ends.md)
- [The commands couldn't promote a capture that a late one followed](commands-cannot-promote-a-followed-capture.md)
- [Reading the feed failed while the store refused writes](feed-needed-writes.md)
- [An import overwrote a held capture unasked](import-over-a-held-capture.md)
- [An import replaced a shared capture, though it was not to overwrite](import-overwrote-a-shared-capture.md)
- [An import shared captures that were unreviewed or deleted](imported-captures-skipped-review.md)
- [A promotion overwrote an import, and could not be repeated after a rollback](promote-and-other-writes.md)
- [The manual's promotion job shared a capture that it had rejected](promote-job-shared-a-rejected-capture.md)
- [Python's `Cloud` promoted a replacement that it had never shown](promoted-a-capture-that-python-hid.md)
- [After a restore, a promotion by cursor shared an old tablet's replacement](promotion-by-cursor.md)
- [The manual's job shared a rejected capture if a late one had been corrected](promotion-missed-a-capture-before-its-correction.md)
- [Promoting a capture that a restore carried over shared its replacement](promotion-of-an-overtaken-capture.md)
- [A snapshot's promotion undid a delete](promotion-on-a-snapshot.md)
- [The manual's job shared a rejected capture if an older one arrived after it](promotion-shared-the-capture-that-came-first.md)
- [A promotion without a cursor shared a correction that nobody had reviewed](promotion-without-a-cursor.md)
- [Promotions kept an import out, and passed the limit on unpublished records](promotions-passed-the-backlog.md)
- [The record under a wrongly shared capture was lost after 8 days](record-under-a-shared-capture.md)
- [After three restores, `promote` skipped a live capture](third-restore-forgot-the-first.md)

### Making and deleting regions

- [Tablets were enrolled in `north` and `North`](enrolled-regions-in-two-cases.md)
- [A region that had shared many captures could not be deleted](busy-region-never-deleted.md)
- [A restore revived a deleted region's oldest held captures](collected-held-captures-came-back.md)
- [A tablet's delete made a deleted region exist again](delete-revived-a-region.md)
- [A deleted region's records could be read, and rolled back to, once its name was used again](deleted-region-came-back.md)
- [A deleted region's captures were back in its feed after a restore](deleted-regions-feed-came-back.md)
- [A restore revived a deleted region's held captures](deleted-regions-held-captures.md)
- [Late captures of a deleted region were shared, though it had held them](late-captures-of-a-deleted-region-were-shared.md)
- [A refused change fixed the collection's settings](refused-write-fixed-the-collection.md)
- [A region was deleted while a tablet was moved to it](region-deleted-under-a-tablet.md)
- [`enroll --region North`, typed for `north`, made a region that shares](region-in-another-case-shared-captures.md)
- [A deleted region's name was used again, and held new captures](reused-region-held-new-captures.md)
- [A region that awaited its first write missed the collection's `hold`](waiting-region-missed-its-default.md)
- [A change that was under way made a deleted region exist again, in its old mode](write-revived-a-deleted-region.md)

### Repeated admin writes

- [A retry's refusal hid a write that had happened](retrys-refusal-hid-a-write.md)
- [`enroll_many` repeated a refusal that no longer held](enroll-many-repeated-an-old-refusal.md)
- [A cut in an answer ended a call that had taken effect](cut-answer-not-retried.md)
- [A repeat of a request that had taken effect got a plain refusal](done-request-refused.md)
- [An empty Idempotency-Key made separate requests repeats](empty-idempotency-key.md)
- [An enrolment could answer with a token that was never issued](enrolment-across-a-format-switch.md)
- [An import that ended in 429 couldn't be run again](import-that-ended-in-429.md)
- [A late repeat of an admin write took effect again](late-repeats-ran-again.md)
- [A healthy cloud answered 503 to a write that many others had overtaken](overtaken-write-got-a-503.md)
- [Two copies of a refused patch got 404 and 409](refused-copies-got-different-answers.md)
- [A refused bulk enrolment was carried out by the next command](refused-enrolment-sent-by-the-next.md)
- [An enrolment's tokens were lost if its repeat got 401](refused-repeat-lost-tokens.md)
- [A relayed copy that found no claim ran again](relayed-copy-without-a-claim.md)
- [A repeat after a restore ran again, or claimed a success that was lost](repeat-after-a-restore.md)
- [A repeated enrolment didn't get its first answer](repeated-enrolment-lost-its-answer.md)
- [A repeated import answered with another count](repeated-import-count.md)
- [A repeated retrain got two different answers](retrain-answered-twice.md)
- [Two copies of one retrain trained two epochs](retrain-copies-overlap.md)
- [A retried admin call undid a later one](retried-admin-calls.md)
- [An import that had been undone was reported as done](undone-import-reported-as-done.md)
- [An import that had been undone said that it took effect](undone-import-said-it-took-effect.md)

### Erasure, and the store's time

- [A wrong calendar shuffled the audit](audit-out-of-order.md)
- [A restored store kept deleted records past their erasure](backup-kept-stray-blobs.md)
- [A damaged blob of originals was never erased](damaged-blob-was-never-erased.md)
- [One damaged slot stopped every region's erasure](damaged-slot-stopped-all-erasure.md)
- [A deleted record under a lost index of originals wasn't erased, even once that was back](erasure-under-a-lost-index.md)
- [A late upload got past the fence](fence-had-gaps.md)
- [A poll that was dated in the future hid all later ones](future-poll-hid-later-ones.md)
- [A lost index of originals kept later records from being erased](lost-index-kept-later-records.md)
- [An outage of the whole cloud put erasure off by its length](outage-put-erasure-off.md)
- [Captures that a restore had carried over expired at once](restore-aged-its-captures.md)
- [A restore put the erasure of a deleted record off](restore-puts-erasure-off.md)
- [A wrong calendar expired data early, or never](store-time.md)
- [Suspending a bucket's versioning left objects that could never be erased](suspended-versioning.md)
- [A node accepted a bucket that kept erased records](unlisted-versions-were-accepted.md)
- [A region whose log can't be read stops the erasure of all uploads](unreadable-log-stops-erasure-of-uploads.md)

### Buckets, folders and caches

- [A gateway's page passed for an object of the store](gateways-page-passed-for-an-object.md)
- [A node failed to start on Ceph, as its probe's delete lost to a copy of its write](probes-delete-loses-to-its-own-write.md)
- [A bucket's URL with one slash became a local folder](bucket-url-became-a-folder.md)
- [A node erased files in its cache folder that it hadn't made](cache-erased-other-files.md)
- [A cleaned cache kept a node from restarting](cleaned-cache-stopped-a-restart.md)
- [A few conflicts made a node call a sound bucket unsafe](conflicts-failed-the-probe.md)
- [A node often failed to start on MinIO](create-on-a-closed-connection.md)
- [An object that was cut short passed for an outage](cut-object-passed-for-an-outage.md)
- [Mending a damaged identity stopped the running nodes](damaged-identity-stopped-nodes.md)
- [A region named `SlowDown` had its deletes fail](errors-name-in-a-key-failed-deletes.md)
- [A moment of 404s had a node destroy confirmed data](false-404-destroyed-data.md)
- [A read from a folder store slowed with its log](folder-store-read-slowed-with-its-log.md)
- [A gateway's 503 passed for a request to slow down](gateways-503-passed-for-throttling.md)
- [A listing missed both a name that was replaced and its successor](listing-missed-both-names.md)
- [A listing that failed passed for an empty one](listing-that-failed.md)
- [A gateway's login page confirmed a write](login-page-confirmed-a-write.md)
- [A node with an empty cache began a cloud on an empty mount point](new-cloud-on-an-empty-mount-point.md)
- [An odd key failed a bucket's listings](odd-key-failed-listings.md)
- [A file with an odd name stopped nodes](odd-name-in-a-folder.md)
- [One 503 in a listing of versions stopped a node's start](one-503-in-the-listing-of-versions.md)
- [A name server that took 5 s stopped every command](slow-name-server.md)
- [A node began a new cloud while its store was away](store-away.md)
- [A node erased the operator's files in its store's folder](sweeps-erased-other-files.md)
- [A folder store's writer could link a rival's bytes as its own](swept-draft-name-reused.md)
- [A folder store confirmed a write whose sync had failed](unsynced-slot-confirmed.md)

## Access and load

### Revocations, wipes and keys

- [A proxy's own 404 let a revoked key in](bare-404.md)
- [A failed read hid a lost revocation](failed-read-of-the-lost-audit.md)
- [A key named `..` couldn't be revoked by its name](key-named-with-dots.md)
- [A new start-up key was refused in some regions](new-startup-key-was-refused.md)
- [A kill made a wiped tablet forget its new token](new-token-after-a-wipe.md)
- [Four kinds of work still went through for a revoked caller](revoked-callers-missed-checks.md)
- [A revoked key or token finished the requests that it had begun](revoked-requests-under-way.md)
- [A closed cloud's revocation didn't stop a commit that was stuck](stuck-commit-in-a-closed-cloud.md)
- [Upkeep's reads let a revoked caller's write past two lost slots](upkeep-renewed-the-lease.md)
- [A pending download kept a wipe away](wipe-behind-a-download.md)
- [A wipe showed wrongly in answers and in the status](wipe-in-the-status.md)
- [A wipe left a forgotten region's records, or never ended](wipe-left-records.md)
- [No wipe reached a token from after the backup](wipe-missed-a-token-from-after-the-backup.md)
- [A wipe reported success and never reached a tablet with an old token](wipe-misses-old-tokens.md)
- [A write that was on its way to the store landed after its key's revocation](writes-that-landed-after-a-revocation.md)

### Certificates and file permissions

- [A lost certificate authority was made anew, and the backup took the new one](authority-was-made-anew.md)
- [Other users could read the records in a node's cache](cache-open-to-others.md)
- [A node served a certificate that names only an e-mail address](certificate-with-no-host.md)
- [An authority whose key others could read stayed in use](exposed-authority-stayed-in-use.md)
- [A Windows or iOS tablet whose clock was behind refused every new certificate](flat-battery-on-windows.md)
- [A store whose group may read it never started](group-taken-for-others.md)
- [A machine with no system certificates stopped nodes and commands](no-system-certificates.md)
- [A restore lost the certificate authority that tablets trusted](restore-forgot-the-authority.md)
- [A restore traded the certificate authority in silence](restore-traded-the-authority-in-silence.md)
- [A running tablet accepted an expired certificate](resumed-session-outlives-its-certificate.md)
- [Nothing said that nodes refused each other's certificates](silent-certificate-faults.md)
- [Other users could read a folder store's keys](store-open-to-others.md)

### Bounds on memory and connections

- [The answers of promotions filled a node](answers-of-jobs-piled-up.md)
- [Five more kinds of request took more memory than they counted for](bodies-that-outgrew-their-count.md)
- [A node's bounds added up to more than its memory](bounds-beyond-the-memory.md)
- [A read-only key's searches took a node past its memory](filters-of-waiting-searches.md)
- [Held polls filled the connection between two nodes](held-polls-fill-peer-connection.md)
- [Idle connections with no key took all of a node's files](idle-connections-on-a-node.md)
- [Idle connections stopped a tablet's local API](idle-local-connections.md)
- [An import of ids with slashes took three times the memory](import-of-ids-with-slashes.md)
- [A token that invented streams grew its archive of marks as fast as it could upload](invented-streams.md)
- [A node parsed millions of ids before it refused them](lists-counted-after-parsing.md)
- [Unfinished requests with no key took 1.6 GB of a tablet's memory](long-heads-on-a-tablet.md)
- [A tablet parsed 22 million ids before it refused them](long-lists-on-a-tablet.md)
- [One misplaced string took 25 times its length](long-string-quoted-in-an-error.md)
- [A reader that paused for a minute lost its export](paused-reader-lost-its-export.md)
- [A bulk load of many regions took memory for each of them](publish-queue-memory.md)
- [One token's receipts aborted a node, and its successor](receipts-of-any-length.md)
- [Refusing a long `first` took 85 times its length](refused-first-took-gigabytes.md)
- [Searches of all regions, promotions and previews filled a node](searches-held-unbudgeted-memory.md)
- [One token's sketches stopped other regions' downloads](sketches-took-every-turn.md)
- [One client's stalled requests stopped other tablets from syncing](stalled-clients.md)
- [A stolen tablet's streams held up its successor's uploads](streams-paced-the-next-token.md)
- [A few HTTP/2 connections with no key filled a node's memory](streams-without-a-key.md)
- [Two keys that read slowly held all of a node's exports](two-keys-held-every-export.md)
- [One held poll that its tablet didn't read stopped a whole node](unread-poll-freezes-node.md)
- [Replies that were never read blocked a device's name for good](unread-short-replies.md)
- [One upload that compressed well killed a node at every start](upload-that-unpacks-to-gigabytes.md)
- [Held polls took every open file](held-polls-took-every-open-file.md)

### Overload, health and failover of nodes

- [A tablet's own delete waited for a seat](delete-waits-for-a-seat.md)
- [A node that was far behind a log never caught up](catching-up-was-dropped.md)
- [Checks of health misjudged an import's parts](checks-of-health-misjudged-uploads.md)
- [A writer that lost its races gained more rivals](contention-drew-more-writers.md)
- [One old damaged slot stopped readers of new captures](end-of-feed-read-its-start.md)
- [A hanging cache disk stalled its node's regions](hanging-cache-disk-stalled-regions.md)
- [A node that stood aside blamed the store](health-blamed-the-store.md)
- [A node was healthy while its bucket didn't exist](healthy-without-a-bucket.md)
- [Other nodes' pauses made a node refuse tablets](late-pings-passed-for-a-full-link.md)
- [A lone node didn't notice a full link](lone-node-on-a-full-link.md)
- [Like nodes stood aside in turn](nodes-stood-aside-in-turn.md)
- [One panic ended a node's upkeep, or a region's commits](panic-ended-a-nodes-upkeep.md)
- [A node that had lost its store went on holding polls](polls-held-without-a-store.md)
- [A slow store made a balancer drop every node](slow-store-failed-health-checks.md)
- [A node refused requests after 4 s, though its slow store kept answering](slow-store-taken-for-lost.md)
- [Healthy nodes stood aside on a store that was slow at random](store-that-is-slow-at-random.md)
- [Four throttled regions stalled all others of their node](throttled-regions-stalled-others.md)
- [A cloud of two nodes never noticed a full link](two-nodes-missed-a-full-link.md)
- [A writer that answered pings kept its regions, though it got no work done](writer-that-only-answers-pings.md)
- [A slow writer kept its regions, or kept taking them back](writer-that-sheds-load.md)
- [Other regions' backlogs held up a quiet region's deletes](backlogs-held-up-a-quiet-regions-deletes.md)
- [Erasures held up other regions' deletes](erasures-held-up-other-regions-deletes.md)
- [Moved tablets queued for the control log, and got no deletes meanwhile](moved-tablets-queued-for-the-control-log.md)
- [One throttled prefix took all of a node's calls of the store](throttled-prefix-took-every-call.md)
- [The manual's balancer dropped busy nodes in turn](balancer-dropped-busy-nodes-in-turn.md)
- [A long relayed answer made its healthy writer stand aside](long-answer-made-its-writer-stand-aside.md)
- [A slow node kept its regions, and its tablets stalled](slow-node-kept-its-regions.md)

## Upgrades

### Folders and tablets of earlier releases

- [An upgrade doubled, or never sent, captures that a release before 0.2.0 had dropped](adds-that-an-old-release-dropped.md)
- [An earlier release lost captures in a folder that was recovering](downgrade-lost-captures.md)
- [A converted folder's first write lost to the back office's](first-converted-write-lost.md)
- [An upgrade took a key's earlier capture for the one that was written off](inquiry-went-by-the-key.md)
- [A lost newest edition forked a tablet of 0.2.0](lost-edition-forks-an-old-tablet.md)
- [Dropping lost receipts left a 0.2.0 tablet showing a deleted capture](lost-receipts-of-format-1.md)
- [A tablet that was upgraded on a full disk took no deletes](no-room-for-the-first-journal.md)
- [An earlier image's receipt ended a capture of 0.2.0](old-receipt-ends-a-converted-capture.md)
- [A tablet of 0.2.0 found a deleted region's oldest held captures](old-tablet-missed-a-lost-deletion.md)
- [A tablet of 0.1.0 showed one id twice after a rollback](old-tablet-showed-an-id-twice.md)
- [The cloud couldn't tell what a tablet of 0.3.0 or 0.2.0 sent again](old-tablets-resends.md)
- [No rollback gave back a held capture that 0.2.0 had uploaded](rollback-and-a-capture-of-format-1.md)
- [An upgraded tablet lacked the held captures that a rollback had given back](rollback-before-a-tablets-upgrade.md)
- [An upgrade held deletes up behind all of a tablet's receipts](upgrade-held-deletes-behind-all-receipts.md)
- [An upgrade took back writes that the older release had been right to forget](upgrade-took-back-sound-writes.md)
- [An upgrade didn't send captures that an older release had dropped in the middle of a stream](written-off-in-mid-stream.md)
- [An upgrade left out captures that had been written off over a week before](written-off-long-ago.md)

### Nodes and stores of earlier releases

- [A closed cloud's revocation misses a paused node of 0.3.0](closed-clouds-revocation-misses-absent-nodes.md)
- [A node of 0.3.0 published a region's deletion, and deleted captures returned](deletion-that-an-old-node-published.md)
- [A move in two steps stops deletes behind a node of 0.3.0](move-behind-an-old-node.md)
- [The next release would have taken a node of 0.4.0 for one of 0.3.0](next-release-took-0-4-0-for-0-3-0.md)
- [A node of 0.3.0 let in a key that a closed cloud had revoked](old-node-let-a-closed-clouds-key-in.md)
- [One sync at a node of 0.4.0 ended a tablet's questions](old-nodes-ended-a-tablets-questions.md)
- [What an old node wrote during an upgrade was erased late](old-writes-in-the-future.md)
- [Lost objects can't be put back after a node of 0.3.0 has run in the closed cloud](putting-back-beside-an-old-node.md)
- [A reassignment switched the store's format](reassignment-switches-the-format.md)
- [A node of 0.3.0 answers a repeated enrolment with a dead token](repeated-enrolment-at-an-old-node.md)
- [A request that an old node had taken ran again after the upgrade](requests-from-before-an-upgrade.md)
- [`search` failed on a cloud of 0.2.0](search-command-sends-nulls.md)
- [A snapshot taken under an earlier release could not be restored](snapshot-with-an-old-heartbeat.md)
- [A running node of 0.1.0 that the others couldn't reach was shut out](unreachable-old-node-shut-out.md)
- [The command of 0.5.0 couldn't read the audit](old-command-could-not-read-the-audit.md)
- [A node of 0.5.0 that came back lost the files that it confirmed](old-node-wrote-files-past-a-delete.md)

## Interfaces and tests

### Reading files for an import

- [A data frame changed exported payloads](data-frame-changed-exported-payloads.md)
- [An id depended on the rest of its file](ids-depended-on-the-rest-of-their-file.md)
- [Rows with times for ids were imported twice](times-for-ids-were-imported-twice.md)
- [An older tablet's export skipped the review](older-tablets-export-skipped-review.md)
- [A dry run accepted another model](dry-run-accepted-another-model.md)
- [`--list-fields` refused NumPy's lists of strings](numpys-lists-of-strings-were-refused.md)
- [An import altered four kinds of Parquet values](parquet-values-were-altered.md)
- [A CSV row of blank cells gave every later id the next row's vector](blank-row-shifted-ids.md)
- [A CSV column of words such as `[REDACTED]` was refused](brackets-were-taken-for-lists.md)
- [A CSV import turned distinct codes into one number](codes-became-one-number.md)
- [CSV cells with two readings were guessed](csv-cells-with-two-readings.md)
- [An import dropped a CSV file's index of names](csv-dropped-an-index-of-names.md)
- [A dry run overlooked held captures](dry-run-overlooked-held-captures.md)
- [fastparquet's durations and partitions got other types than Arrow's](fastparquet-types-misread.md)
- [An import dropped the first level of a frame's index](first-level-of-an-index-dropped.md)
- [The CSV id `1.0` stayed `1.0` beside an id such as `12`](float-ids-among-integers.md)
- [A heading made up for a missing id](heading-hides-a-missing-id.md)
- [A heading that looked like an id hid a missing last id](heading-like-an-id.md)
- [An import passed over parts of its input](import-passed-over-its-input.md)
- [`import` skipped a folder of parts](import-skipped-a-folder-of-parts.md)
- [Imported timestamps of one column didn't sort as text](imported-timestamps.md)
- [Parquet's local times were taken for UTC](local-times-were-taken-for-utc.md)
- [Payloads that differed in a long number counted as the same](long-numbers.md)
- [Ordinary tables were imported wrongly, with no warning](misread-tables.md)
- [A .npy file of 200 bytes hung an import](nested-npy-header.md)
- [An .npz file's boxes were imported in place of its embeddings](npz-imported-the-wrong-matrix.md)
- [Numbers and JSON were imported as text](numbers-and-json-imported-as-text.md)
- [Lists of numbers that NumPy had printed were imported as text](numpy-lists-imported-as-text.md)
- [A partition's codes become zero](partition-codes-became-zero.md)
- [A partition's decimals became text if one was zero](partition-of-decimals-became-text.md)
- [A folder `year=null` made text of the other years](partition-of-nulls-made-text.md)
- [A partitioned frame's default index went to other rows](partitioned-frame-lost-its-default-index.md)
- [A partitioned Parquet folder got other rows' ids](partitioned-rows-got-other-ids.md)
- [A folder of Parquet parts lost rows, ids and types](partitions-misread.md)
- [A partition's codes became numbers and nulls](partitions-turned-codes-into-numbers.md)
- [A folder of over ten Parquet parts got other rows' ids](parts-with-two-orders.md)
- [A second header line of numbers became a record](second-header-row.md)
- [Two plot coordinates were imported in place of an embedding that NumPy had shortened](shortened-embedding-was-no-rival.md)
- [`import` refused files that have one reading](sound-files-were-refused.md)
- [A CSV file whose first column held NumPy vectors was refused](wrapped-vector-taken-for-rows.md)

### Exports

- [An export could not be imported, or came back changed](export-round-trip.md)
- [A tablet's export took the older of two captures](export-took-the-older-capture.md)
- [A tablet's export left out promoted captures](export-without-promoted-captures.md)
- [Exports wrote JSON Lines under other formats' names](exports-under-other-formats-names.md)
- [An export of a feed with a corrected capture couldn't be imported](feed-export-with-a-correction.md)
- [An export replaced the symbolic link that it was to write to](output-links.md)
- [A Parquet export's statistics were not UTF-8](parquet-bounds-cut-in-a-character.md)
- [An import of a sorted export of the feed dropped corrections](reordered-feed-lost-its-corrections.md)
- [A tablet's export wrote JSON Lines under other formats' names](tablet-exported-under-other-names.md)

### Commands and the HTTP API

- [A delete by filter, and a change of model, ended tablets' corrections](blind-writes-ended-corrections.md)
- [`cellsync delete` dropped the ids that the cloud didn't know](delete-command-dropped-unknown-ids.md)
- [`record` gave another id's record behind nginx](proxy-tidied-a-records-id.md)
- [Errors and reports that hid their cause or their remedy](messages-that-misled.md)
- [Calls that take no body ignored one](bodies-ignored.md)
- [An import started again while buffers held its body](buffers-hid-a-moving-body.md)
- [The changelog omitted breaks of strict clients](changelog-omitted-breaks.md)
- [A gateway's 503 in plain text held a command for minutes](gateways-plain-503.md)
- [An import went back to a frozen node](import-went-back-to-a-frozen-node.md)
- [An import or a large upsert never ended on a slow link](large-bodies-never-fitted-a-slow-link.md)
- [Commands took a login page for the cloud's answer](login-page-taken-for-success.md)
- [The OpenAPI document lacked the code `contended`](openapi-lacked-the-code-contended.md)
- [Long commands waited for ever on a paused node](paused-node-and-long-commands.md)
- [One payload blocked its region's feed and exports for good](payload-with-the-parsers-mark.md)
- [A tablet's payload failed `search`, or reached the terminal raw](payloads-upset-the-commands.md)
- [A node that relayed a read resolved the dot segments of its id](relay-resolves-dot-segments.md)
- [`retrain` blamed the cloud's answer for a region of copies](retrain-answered-with-infinity.md)
- [`enroll --from` took a tablet for the header](roster-lost-its-first-tablet.md)
- [A session token in capitals was dropped](session-token-in-capitals.md)
- [On SIGTERM a tablet dropped a slow request](sigterm-dropped-a-request.md)

### Bindings, and living in an app's process

- [Python slept for as long as a gateway asked](python-slept-through-retry-after.md)
- [The C library counted escapes towards a payload's limit](c-counted-escapes.md)
- [A sync with a closed `Cancellation` killed a Kotlin app](closed-cancellation-killed-a-kotlin-app.md)
- [A filter overflowed a small stack](filter-overflowed-a-small-stack.md)
- [An app's floating-point traps ended it in the library's threads](floating-point-traps.md)
- [Forked workers that shared a Python `Cloud` read each other's answers](forked-cloud-client.md)
- [After `dlclose`, an app's own SIGBUS killed it](handler-unmapped-by-dlclose.md)
- [In Kotlin, a call after `close()` threw the wrong exception](kotlin-call-after-close.md)
- [Kotlin's `close` left a sync running and the folder in use](kotlin-close.md)
- [In Kotlin, half an emoji threw the wrong exception](kotlin-half-an-emoji.md)
- [A killed app's folder stayed locked while its forked worker lived](lock-kept-by-a-fork.md)
- [Python saved masked rows that were in a `UserList`](masked-rows-in-other-sequences.md)
- [Python took masked values if the vector was in a list](masked-values-in-a-list.md)
- [A tablet ended when the system had no thread to give](no-thread-to-give.md)
- [Python changed some values in silence](numpy-values-changed.md)
- [Adds hung in an app's own rayon pool, and in a forked child](other-thread-pools.md)
- [An app that had closed its standard streams printed over its captures](output-overwrote-captures.md)
- [`Cloud.patch` gave records each other's payloads if its ids were a set](patch-paired-a-set-with-payloads.md)
- [Python aborted at its exit inside a path's `__fspath__`](python-aborted-at-exit-in-a-path.md)
- [Python aborted at its exit during an `add` or a `list`](python-aborted-at-exit-in-json.md)
- [Python aborted at its exit during a sync's `progress`](python-aborted-at-exit.md)
- [Python's `export` raised an error of urllib3](python-export-leaked-an-error.md)
- [Python read the values under an array's mask](python-ignored-masks.md)
- [Ctrl-C was lost while a bundle was installed](python-lost-ctrl-c-while-seeding.md)
- [An interrupted sync held the GIL](python-sync-held-the-gil.md)
- [Python's sync overran its limit with a slow `progress`](python-sync-queued-reports.md)
- [Python chose a tablet's write region from a set](python-took-a-set-of-regions.md)
- [Python's client waited ten minutes for a frozen node](python-waits-for-a-frozen-node.md)
- [A change of working directory took a device from its folder](relative-folder.md)
- [A cut link could end the app with SIGPIPE](sigpipe.md)
- [A watcher that called its device panicked or hung](watcher-on-the-sync-thread.md)

### The simulator and the checkers

- [The checker of lives had two rules that were wrong, and two that were too wide](checker-of-lives-had-wrong-rules.md)
- [Eight simulator seeds fail at release 0.2.0](seeds-that-fail-at-the-release.md)
- [The simulator allowed more than the promises do](simulator-excuses.md)
- [Two scripts of snapshots raced with the node's cache](snapshot-scripts-raced-with-the-cache.md)
- [Leads that were struck](struck-leads.md)
- [A test of the manual skipped a step, and failed under load](test-skipped-a-step-of-the-manual.md)
- [The checker of files excused a missing file during a power loss](checker-of-files-excused-a-missing-file.md)
