# A simulator that sees only what clients see

## Problem

The promises are about versions: a search at version V has exactly V's records. But a client is often
not told which version its write made. A capture's upload isn't, and a write that timed out may land
half a minute later, or never. A checker needs the truth from somewhere.

## Options

1. **Read the log.** A fault-free reader of the store would give each write's exact version. But it
   would use the code under test to decode the log, it would race garbage collection, and a write
   logged twice would look like the truth.
2. **A witness record in each batch,** to show whether the batch landed. It does nothing for captures.
3. **Bounds on each write's version, narrowed by every answer** (chosen). Clients write to an id only
   when they are sure to come last, so each id has one chain of writes. A batch shares one pair of
   bounds. Atomicity, agreement between tablets and no going back then need no checks of their own:
   breaking any makes some bounds empty. A search with k above the count shows a whole view, and a
   tablet makes one after each action.

A seed takes about 0.14 core-seconds with debug assertions on.

## Bugs that it found

| Bug | Seeds | Fix |
| --- | --- | --- |
| A repeated reply to an earlier fetch passed for this one's receipts, and deleted captures came back | 1 in 25 | fetches echo a nonce |
| Such a reply, of the wrong kind, stayed in staging and failed every later sync | 1 in 50 | staging is cleared when it makes no sense |
| A bit flipped in a staged header made every resume ask past the end, for good | 1 in 2,500 | a resumed download that is refused starts afresh |
| An import was confirmed after a jump of the calendar had let its parts be collected | 1 in 6,000 | it fails with 503 |
| A disk restored from a backup believed that it had never uploaded, and skipped its receipts | 1 in 2,500 | receipts are fetched whenever there are writes |
| A torn write of one copy of the ledger, and a flipped bit in the other, revived deleted captures | 1 in 5,000 | two good copies at all times |
| With no index and a full disk, captures weren't searched | 1 in 5,000 | they are searched from the log |
| Power loss undid the removal of a region that the tablet had left, and showed its old version as complete | 1 in 500 | the removal is synced |
| A damaged leaf and a full disk kept the tablet from opening | 1 in 2,000 | repairs wait in memory |
| An old index beside a current log showed records that the tablet had deleted | 1 in 200 | a replica that is behind its receipts shows nothing |
| A bit flipped in a key table kept a deleted capture from being hidden | 1 in 3,500 | the list of keys is rebuilt from the records |
| Recall was 0.945 on 62 records in bursts | 1 in 6,500 | small groups get finer codes |
| Reading the feed from its start could answer 410 during a collection | 1 in 300 | it starts again from the new floor |
| A flipped bit in the log's last entry took the intact captures of its call with it | 1 in 10,000 | that entry's number isn't reused |
| After a leave that failed half way, a tablet that rejoined showed its old replica | 1 in 100,000 | joining starts from an empty one |
| An import answered 400 after a forward, with no answer, had logged it | 1 in 100,000 | such a refusal becomes 503 |
| One node said that a feed's start was collected, and another served it again from memory | 1 in 25,000 | a read from the start checks the floor |
| One unlucky estimate dropped a whole burst among 28 records, for a recall of 0.945 | 1 in 2,000 to 100,000, by build | wider bounds over few rows |
| A torn second copy of the identity and a full disk kept the tablet from opening | 1 in 100,000 | that copy waits for room |
| A `watch` channel woke its waiters in a random order, so seeds didn't replay | | `Notify` |

Four runs of 100,000 seeds failed 43, 7, 1 and 0 times. Between the second and the third, the simulator
also began to read a tablet's damage reports during syncs and scrubs: with a retention of five seconds,
a report could come and go between two looks.

Fuzzing found one more: a cell table with an absurd count made a replica list its batches until it
ran out of memory.

## A second look

A model that had written none of it then read the simulator against the promises, and found it lenient
in three places and blind in several.

- **Damage reports.** Reading them every second made "the loss is reported" true of a report that no user
  could have seen. The fault was the product's: a report expired with the originals' retention, by a stale
  clock. It now stays a week, and the simulator reads it once, at the end. A flipped bit excused any one
  capture in each region; now it excuses only a capture that lay around it.
- **Failed writes** were excused by their kind of error. Now a fault must have struck during the call.
- **A restore** was checked by comparing tablet and cloud, so a capture that vanished from both passed.
  And no fault struck while tablets followed it.
- It had no filters, `get`, bundles, revocations, changes of mode or erasure.

100,000 seeds had passed before that. Afterwards these showed, in about 350,000:

| Bug | Seeds | Fix |
| --- | --- | --- |
| After a restore, a tablet never sent again what it had captured for a region that it had since left | 1 in 60 | it asks for those regions' marks too |
| A tablet that had followed a restore, and then got an old index or an old bundle, was told of a fork for good | 1 in 140 | a lost version from before the restore is always led out |
| A folder whose writes were confirmed by marks alone took a bundle's version without its receipts | 1 in 600 | any confirmed write needs receipts |
| A bundle over a damaged index kept the tablet from opening | 1 in 1,500 | it scrubs and tries again, and opens either way |
| A region's record stayed hidden after the held capture with its id was let go | 1 in 8,000; then 1 in 200, once tablets used the back office's ids | what is hidden is worked out again |
| A replica that had gone back showed a record beside the capture that overrides it | 1 in 2,000 | its packs are checked against all the captures |
| After a restore and a rolled-back disk, a capture that was logged out of turn was a hit twice | 1 in 9,000 | such a pack is checked the same way |
| A flipped bit in a staged header made seeding fail | 1 in 12,000 | it tries again |
| A damaged leaf, met in the middle of a commit, put a new row in twice, and upkeep then wrote for ever | 1 in 15,000 | gaps are filled after the last new row |
| A download that was begun before a restore was answered 400 for ever, so the tablet never polled again | 1 in 100,000 | it gives way to a poll |
| A tablet's own delete was undone by leaving the region and coming back from an older bundle | 1 in 100,000 | a delete holds until a version covers it |

The endless upkeep didn't fail its seed. It hung it, since no virtual time passed, and one busy thread was all that
showed. The simulator now bounds the steps of upkeep.

Four runs of 100,000 then failed 1, 1, 0 and 0 times. A fix changes what seeds play, so later runs try
new histories, and a rarer fault of this kind may well remain: most took a restore, a reassignment or a bundle
*and* a damaged or rolled-back disk.

The simulator was wrong itself four times, and each excuse is as narrow
as its cause. A rolled-back tablet takes no bundle until it has synced, since it can't know what it had uploaded.
It may hold a capture whose original had expired or been dropped when the restored cloud was refilled. A tablet
that rejoins a region from an old replica passes versions that lack the captures it let go. And with a retention
of decades, one jump of the calendar ended a damage report; tablets now have the real one.

Reading found two more. A damaged capture could be reported as safe in the cloud, if the tablet was killed
just after stepping over it. And a delete of a promoted capture did nothing after a reassignment.

The release's four runs of 100,000 failed 3, 0, 1 and 0 times:

| Bug | Seeds | Fix |
| --- | --- | --- |
| A retrain that was paused past a retention answered 410 | 1 in 50,000 | 503 |
| A failed first open on a full disk left an unsynced identity, which the next open trusted and a power loss took | 1 in 100,000 | it is synced first |
| A capture that was damaged before its upload counted towards `keep_captures`, so a good one left local search early | 1 in 400,000 | skipped writes neither count nor go |

## Wrong guesses

- A record missing from a search with k = 1,000 looked like a fault in the leaves. It was the import
  whose parts had expired.
- The region that came back after a power loss was put down to the simulator's own unsynced removal
  of the index folder. Syncing that changed nothing, because the fault was the device's. It did remove
  a fault worth playing, an old index beside a current log. A review caught that, and once it was put
  back as a fault of its own it found another bug.
- One flipped bit in a capture log first excused all of that tablet's captures. The same review called
  that weaker than the promise. Now it excuses one, and only if the tablet reported it.

## Planted bugs

Each was planted alone, and the seeds were played in order until one failed.

| Planted bug | Caught by | Seeds | Core-seconds |
| --- | --- | ---: | ---: |
| An add skips its fsync | model: a capture is missing | 1 | 1 |
| A new log segment's name isn't synced | model: a deleted capture is back | 4 | 1 |
| A stream's name repeats after a reopen | model: an overwritten record is back | 1 | 1 |
| An index commit skips its volumes' fsync | model: a held capture is missing | 82 | 12 |
| The index's journal skips its fsync | model: a deleted record is back | 14 | 2 |
| A pack's removals are skipped, and the manifest isn't checked | model | 1 | under 1 |
| Merging packs loses a delete, and the manifest isn't checked | model | 1 | under 1 |
| Compaction drops live keys | `verify` of the folder | 2 | 1 |
| The cloud logs a frame's repeated writes | feed: a capture twice | 77 | 11 |
| Archived marks are forgotten | feed: a capture twice | 39 | 5 |
| Request ids are ignored | model: a write at two versions | 2 | 1 |
| A read joins one that began before it | set-up: writers never see the end of the log | 1 | under 1 |
| `Touched` receipts are ignored | model: a deleted capture is returned | 1 | 1 |
| `Touched` also ends a later add of the key | model: a capture is missing | 1 | 1 |
| A local delete retires on confirmation | model: a deleted capture is returned | 1 | under 1 |
| Receipts aren't saved before their version is installed | model | 24 | 4 |
| A poll's nonce isn't checked | a sync claims a version that misses a write | 106 | 15 |
| A fork is told by version numbers alone | missed at first; now the restore check | 6 | 1 |
| A region is never rewritten without its removed records | erasure: a blob still has one | 6 | 1 |
| A revocation changes nothing | a revoked tablet syncs | 24 | 4 |
| A filter isn't applied to the newest captures | it disagrees with a plain search | 1 | under 1 |
| No check of the floor after a create | **not by 2,000 seeds**; by a staged test | | |

The fork was missed because a restored store never wrote on past the tablets' versions. Now it does.

The floor needs a writer to sleep through a takeover, a retention and a collection, and then to wake
before its store call and its client have both timed out. Shorter retentions and longer timeouts
didn't get there in 2,000 seeds. `a_paused_writer_confirms_nothing_in_a_slot_that_was_collected`
stages exactly that pause, and fails in 0.04 s with the check removed.

## Three excuses that were too wide

Four checks had been relaxed because they asked more than is promised. A reading by a model that didn't write them
accepted the tablets' real retention, and rejected the other three.

All three lacked one fact: whether a capture *could* have been confirmed. `pending` can't tell, since a tablet may
leave a region and come back between two looks. So a witness on each link now notes when each capture first sets off,
and reads the status at every request and stop. A tablet can't rejoin a region without one of those.

| Excuse | Was | Is |
| --- | --- | --- |
| A rolled-back disk | It took no bundle. | It takes them. At a bundle's version, until its next sync, it may show a capture whose upload and delete it has forgotten. |
| After a restore, a capture that the cloud lacks | Any on a rolled-back tablet, if feeds forget | Only one sent before the fork, that had outlived the retention or been replaced on a full disk. Never one that the backup had deleted, nor one that never set off. |
| A reassigned tablet | All its captures, once any tablet had had a bundle or an old index | Those that it had sent to a region before it left. Shared ones also need an old replica of that region. |

The same reading of the code narrowed three more. A flipped bit in the log let a tablet stop searching all its captures,
and now only those around the bit. `keep_captures` counts only captures that were sent. And an incomplete search must
show the captures that were never sent, in a region that shares too.

Each of these bugs was planted alone, and played under the old checks and the new.

| Planted bug | Old checks | New checks |
| --- | --- | --- |
| Seeding a rolled-back disk drops a pending capture | 3,000 seeds pass | seed 232 fails |
| After a restore and a rollback, pending captures are never uploaded | 3,000 pass | 2,831 |
| After a restore and a rollback, deletes that the store kept are ignored | 3,000 pass | 2,287 |
| A tablet that was reassigned and seeded omits its newest adds | 600 pass | 10 |
| Damage in the log hides every capture | 600 pass | 92 |
| A delete skips a region that was left | never played | 566 |

The second passed the first mend too: its captures vanished from both sides, and a feed that forgets was not checked.
My first check of kept deletes was wrong the other way. It took the fork from the restored store's version, but a
node may already have added an epoch to that. The model now notes what is replaced when the backup is taken.

| Bug | Found by | Fix |
| --- | --- | --- |
| A disk from before its uploads claimed a bundle's version, and showed a capture that the version had overwritten | reading, and 1 seed in 20,000 | one of its ids in the bundle shows that it needs receipts |
| A delete of a capture in a region that was left returned, and never reached that region | reading; seeds now play it | it goes wherever the id may be |
| An older bundle over a lost index showed records whose deletes a newer one had shown | reading | it is skipped |
| A bundle that found no room took the tablet's version away until its next sync | reading | the ledger is put back |
| One failed write at a tablet's first upload, and then a crash, let a bundle show a deleted capture | reading | it is tried again. Waiting for it would strand captures on a disk that has failed for good |
| A token with more regions, on a full disk, kept the tablet from opening | 2 seeds in 24,000 | the identity waits for room |

A tablet with any writes could claim no bundle's version, and the first excuse would go. But a new tablet that had
captured before its bundle came would then be incomplete for as long as it was offline, which is the common case.

## The seeds that were left after the new faults

Eleven of about 45,000 seeds failed, and a restore with `--lost-store` was played only when asked for. Eight of the
eleven replayed at e2b94b9, and so did 1158. About 25,000 more seeds on that commit found the rest of this table,
except where it names another.
Each fix has a staged test, but for 3d72263.

| Seeds | What showed | Cause | Fixed in |
| --- | --- | --- | --- |
| 203094 | Two captures were not sent again after a restore | On a full disk a tablet dropped the original of any capture that the cloud had ended. Promoting or overwriting one ends it too. | e045b55 |
| 5133, 200485, 204261, 312434 | After a wipe, a search lacked unconfirmed captures | The index of captures was emptied first and filled afterwards, as guessed. They now wait in the memtable. | 457b41c |
| 213115, 215057, 312301 | A delete was refused on a full disk | Its step also had an insert, so its commit had to leave the replica's reserve whole, though the device had counted that reserve as room. | f924e8d, 97e2ffd |
| 2237 | The same | The reserve was given up for a download, and upkeep spent it on a first index of captures. | 97e2ffd |
| 14490 | `promote` answered 410 | A node was paused while a collection took the slots that it was reading. That is now a 503, also for the feed and for a region's deletion. | 44b68e8 |
| none | A deleted capture was promoted | Found by reading that code: slots that were collected between the look-up and the commit were skipped, with any delete in them. | 44b68e8 |
| 7851 | A delete was slow to reach a held poll | A node started while it was cut off from one at rest, took it for dead, and never pinged it again. Each then believed itself the only writer. | a3a1f22 |
| 413605 | After a restore and an old disk, uploads never moved | The newer disk had sent only what it still had. The old one named a write in that gap as the one to follow. | 4cb658a |
| 421438 | Upkeep failed once | A summary with a bad sector was overwritten by a shorter one. | 4cb658a |
| 420437 | A retried add was in the feed twice | The tablet had left the region before the capture's receipt came, and on its return saw the record before the receipt. | bea8f0c |
| 407948, 411918, 412152, 422782 | A restore ended with a bare error | A collection took a slot or a version from under it, and `--accept-loss` couldn't pass that. | 0c8cd02 |
| 1010023, at 0bb5dfc | After a restore and an old disk, a deleted capture was back | The restore had left its add out, since the tablet had already sent the delete again. The old disk then had the add logged. A delete of nothing now takes its place. | a838fc2 |
| 1300752, at a838fc2 | `get` gave a record the vector of the capture that it had overwritten | A bundle's records were ahead of the receipts. My first fix also took the payload from the original, which hid patches; 3 seeds in 15,000 showed that. | 32ef347 |
| 1306024, at a838fc2 | Recall was 0.94 on 302 records, after every repair | A split copied the centroids of a damaged branch into a new one, with a good checksum. Searches for everything had hidden this, since they score every row. | 74f85a8 |
| 1409301, 1413288, at 32ef347 | After a restore, a capture that had gone with its region was back | The plan dropped its delete if a rollback had passed over it, or if one version had deleted its key and used it again. | 0ec6ce6 |
| 1500958, at 65d7364, and 1 in 1,000 | No sync got past a node that had lost the store | That node deferred its reply to a relayed upload, and the relaying node took the 200 for a sign of life. | eb39e64 |
| 1611250, 1619016, at 8504a83 with that fix | The same, behind a balancer | A deferred reply didn't close its connection. | 616f6b4 |
| 1621657, likewise | A sync beside steady writes never ended | Each comparison of cells had a former region's marks checked, and that began another round. | 3d72263 |
| 1158, and 1 in 3,000 | A record was back after a restore | The check was wrong: a lost rollback had brought it back, and the restore repeats that. | 72dfdcd |
| 409868 | A region went with an unread capture | The check was wrong: damage had destroyed the capture before its upload. | 72dfdcd |

Someone who hadn't written them read both widened checks, and accepted them. Two excuses went instead of being kept: for searches
during a wipe, and for scores under damage to an open index.

**The rarest was the most common.** 203094 looked like a loss that needs a restore, a full disk *and* an old disk. The old
disk only made it visible. The check owed a capture to the restored feed only if it was the last write to its id, and a
promotion is a later write. Once it owed every capture that only the back office had followed, 21 of 497 seeds failed, and
after the fix none of 1,000 did. The other choice was to drop an ended capture only if the replica lacks its id. That frees
the log sooner when the back office deletes captures, but it costs a look-up for each, and can't be trusted while the
replica is damaged or has been left.

**Seeds didn't replay across builds.** 203094, 5133 and 204261 passed at the commit whose docs listed them. I first blamed
later commits. But two builds of one commit, with different features, parted ways too, while each repeated itself. The
node's cache hashed a `TypeId`, and its library remembers evicted entries by a few bits of their hashes. Salting that hash changed
the trace of each of six seeds. Since b240ae3, a dev build and a release build give the same traces. The causes of those three
seeds come from their saved traces.

**There was no leak.** The process had been killed at 32 GB, which was read as 2 MB a seed. But heaptrack found 8 KB unfreed after 40
seeds, and one process held 96 MB near the end of 8,000. Then one run of 499 seeds took 28 GB. One seed was in an endless loop in a wipe: a
segment whose kept writes were all damaged compacts to no bytes, and so always seemed worth compacting. A real tablet would have
written for ever and never finished its wipe. The simulated disk kept each round's unsynced file. It is fixed in 0bb5dfc, and
the command now names a seed that doesn't end.

**Speed.** A seed takes about 0.3 core-seconds on a busy machine, so a core plays about 11,000 in an hour. The profile is flat:
the allocator has 13%, and all of a tablet's checks 12%. Writing each hit's payload again to compare it was 5%, and is now done once.
Neither a release build with assertions on nor mimalloc gained more than the noise, which was a fifth.

## What a run does, and what it excuses

1. **Clients work under the faults below.** Tablets add, delete, sync and search. An operator writes records, rolls back, retrains, and moves, revokes and wipes tablets.
   Each answer is checked against the model.
2. **The faults heal,** and every sync must succeed.
3. **Most runs play one scenario.**
4. **Everything must have converged.** Each tablet holds exactly the cloud's version, and the cloud has each tablet's adds once, bit for bit.
   Recall is 0.95 or more, and `verify` finds no fault.
5. **Some runs restore the cloud from a backup,** and tablets must send their lost writes again. Others let every retention time pass, and no replaced record may be left in the store.
6. **A quarter of the seeds then mix an operator's commands** on a few ids, with late copies of earlier requests. After each step the records must be exactly what the steps add up to.
7. **Another quarter race writers** on three ids, including copies of one tablet with wrong calendars. Each write must beat every write that its writer knew of.

The model knows only what clients sent and were told. It keeps bounds on the version that each write made, and each answer narrows them.
A seed fails on an answer that no version within the bounds explains, or on a cosine score that is off by more than 0.02. It also fails on a panic,
a failed search, a refusal of a good request, and a request that a node works on for 130 s.

The model excuses a failure only if the run had the fault that causes it. These excuses [were once wider](bugs/simulator-excuses.md), and each now rests on a sentence.

| It excuses | Because |
| --- | --- |
| A failed open, if two reads failed during it and the error names both files | [Device format](../docs/device-format.md#the-journal): "If the disk refuses to read both files, the open fails and changes nothing". The folder's other pairs of files get the same excuse. |
| A failed write, if the disk failed a call during it | Promise 1: "A call that failed may have saved its records or not" |
| `DiskFull`, if the free space and the reserve together are too small for that write and the device's margins | Device format: a tablet whose disk is full "refuses adds" |
| A storage error for a retry, if the tablet may have neither the capture nor its receipts | Promise 1 covers retries "while the tablet has those captures". [App guide](../docs/app-guide.md): "If only a sync can tell, as when the key's record is damaged, the call fails with a storage error" |
| `Conflict` for a key that the tablet doesn't show, if it has no version of the region or has lost records of it to damage, has been told of that record, and has never been told of its end | App guide: "adding other content fails with `Conflict`". The guide says that of a record that the device has, and here it has only the receipt. [Taking the add would be worse](bugs/simulator-excuses.md). |
| In an incomplete answer, the version's record in place of a capture that the tablet hasn't been able to read since it opened | Promise 2: it covers less "while a capture can't be read from the disk". The key may be in that file alone. |
| The loss of an add in whose own entry the damage lay. After a flipped bit the tablet must report it. | The promises: "A capture whose only copy is destroyed before its upload is lost" |
| An id that changes from one version to the next after a restore has lost writes to it, to the record of any tablet's write. Each version has one record, and none comes back. | The promises: "tablets send again the writes that they still have" |
| A list whose last page fails while a capture is out of reach, or whose earlier page fails on a refused read or while a file is missing | Promise 2: it covers less "while a capture can't be read from the disk" |
| An incomplete answer without some captures, once a fault has struck their index | Promise 2: "It covers less only during a first download, a wipe or a repair" |
| One failure of a restore that a collection may have overtaken | The promises' first sentence: a fault "may cost time". [Operations](../docs/operations.md): "If it is interrupted, run it again." |
| A delete or a rollback that a restore lists as lost, once it or the rollback's own version has passed a retention | Operations: if part of the old store "has expired", `restore` "lists what it can't carry over" |

It is still more lenient than the promises in these places:

- It counts retention from when an add was first sent, since the confirmation can't be seen from outside.
- A rollback that a restore rightly reports as lost ends the check of what that region's other rollbacks had removed.
- A loose contact counts as damage to every index from when it begins.

The simulator never loses both files of a tablet's journal. It races writers only in regions that share their captures, and with no other fault. It pauses a process only where that sends or receives.

## Fixed counts

Past each of these counts the code forgets something or splits its work, so each has a test that goes past it.

| Count | Of | Words in the test's name |
| --- | --- | --- |
| 256 | streams that an upload names | `adds_before_a_kill`, `more_forgotten_streams`, `past_two_requests_of_streams` |
| 128 | streams that an upload announces | `in_doubt_in_more_streams` |
| 16,384 | ranges of a stream that a region keeps | `too_many_ranges` |
| 64, 256, 16 | writes in a frame, writes in a read of the log, reports of damage | `more_unreadable_writes` |
| 256 | replaced views that wait for upkeep | `more_unreadable_writes` |
| 32 | memtables in one commit of an index | `a_lost_index_of_many_captures` |
| 16 | failed reads before an upload goes on without an add | `an_upload_could_not_read`, and the simulator's `reads-fail` |
| 64 | pending writes that make a backlog | `three_days_of_captures` |
| 512 | spans that a download names | `as_few_requests_as_can_name_them` |
| 8 | epochs that are kept, and that a tablet can jump from | `away_for_ninety_days` |
| 16 | rollbacks that a region remembers | `more_rollbacks_than` |
| 1,024, 16,384 | requests in a region's state, slots that are searched for a verdict | `after_more_slots_than` |
| 256 | forgotten slots that a commit reads for its writes' verdicts | `more_slots_overtake` |
| 1,024, 32,768 | commits in a read of the log, slots in a segment of the id index | `after_more_slots_than` |
| 1,024 | verdicts of the control log in memory | `more_calls_than_a_node_keeps` |
| 1,024 | long commands that a node keeps | `more_long_commands` |
| 4,096 | writes that the audit copies at once, and notes that it remembers | `more_writes_than_the_audit`, `more_acknowledgements` |
| 4,096 | writes that a restore carries in one commit | `more_captures_and_deletes` |
| 256 | slots in one search for held captures | `an_older_releases_held_captures` |
| 1,000 | objects in a page of a listing | `more_than_a_listing_gives` |
| 65,536 | streams that a device may start at any pace | `invents_streams` |
| 8, 4 | wiped tokens and sessions of one name that the status remembers | `more_tokens_of_one_name`, `a_new_installation_are_one_tablet` |

The simulator shrinks the counts in a node's `Tuning`, so its runs cross those.

No test crosses these: the 67 million numbers that a tablet leaves free after an end of its log that it can't read, the million versions
that a restore leaves free, a million ids in a segment of the id index, 65,536 slots in a round of the audit, 4,096 uploads in one commit,
and 524,288 members in one reply. Limits past which a request is refused are in operations.

## The check of write ids

It first demanded that an id always has the same key and time, and failed 7 of seeds 0 to 1,999. In the two that were traced, an open couldn't read a part of its log, and the tablet then lowered those adds' times, as it is meant to. The other five have the same key and a lower time too.
Allowing any lower time was wrong, as an independent reader showed: a failed write is first seen in a backup, after its retry, and so has the lower time.
So the check allows one only on a tablet whose log has been out of reach. The key and the content must be the same there too, so only a retry with the very same content could pass under a reused id.
