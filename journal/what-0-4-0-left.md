# What 0.4.0 fixed, and what it left

## Fixed

[The changelog](../CHANGELOG.md) has the fixes as users see them. About 330 files among [the bugs](bugs/README.md) are of fixes since 0.3.0, and many of those mend an earlier fix.
Of the bugs that independent tests found in the last fixes, most came from those very fixes.

## No fix is known to be possible

The right answer needs information that is gone. Each file has the argument, and says whether an independent reader has tried to refute it.

- [Wrong calendars that leave no trace](bugs/calendars-that-leave-no-trace.md)
- [A heading that looks like an id hides a missing last id](bugs/heading-like-an-id.md)
- [Codes from before 0.4.0 lose recall behind a hundred hidden hits](bugs/open-old-codes-behind-hidden-hits.md)
- [A region that has lost both its originals and its cells publishes no delete](bugs/originals-and-cells-both-lost.md)
- [A held capture that was never confirmed takes the backup's mode](bugs/unanswered-held-capture.md)

## Tried in vain, or mended in part

A fix was built or measured, and it failed, did worse harm, or left this case.

- [An upgrade doubles, or never sends, captures that a release before 0.2.0 had dropped](bugs/adds-that-an-old-release-dropped.md)
- [Recall is low among all but equal records in many regions](bugs/open-duplicates-in-many-regions.md)
- [An earlier open's unsent corrections lose to admin writes after a lossy restore](bugs/open-earlier-opens-corrections-lose.md)
- [A deleted record under a lost index of originals isn't erased](bugs/erasure-under-a-lost-index.md)
- [An export of a feed with a corrected capture can't be imported](bugs/feed-export-with-a-correction.md)
- [The names of former regions fill small syncs](bugs/open-former-regions-fill-small-syncs.md)
- [A lone node doesn't notice a full link](bugs/lone-node-on-a-full-link.md)
- [A loser isn't counted if its reply is lost and its folder's later write hides the winner](bugs/loser-behind-a-later-write.md)
- [A lost edition and a lost blob silently undo a confirmed rollback](bugs/lost-edition-undoes-a-rollback.md)
- [A move in two steps stops deletes behind a node of 0.3.0](bugs/move-behind-an-old-node.md)
- [Python aborts at its exit inside a finalizer](bugs/open-python-aborts-at-exit-in-a-finalizer.md)
- [After a lossy restore, a second wipe of one name reaches nobody](bugs/open-repeated-wipes.md)
- [A restore puts the erasure of a deleted record off](bugs/restore-puts-erasure-off.md)
- [An upgraded tablet lacks the held captures that a rollback had given back](bugs/rollback-before-a-tablets-upgrade.md)
- [Reads wait while a rollback reads its log again](bugs/open-rollback-reads-its-log-again.md)
- [A record's own content is a conflict if it has no timestamp](bugs/open-same-content-from-before-the-enrolment.md)
- [A slow write that shows no progress times out](bugs/open-slow-write-that-shows-no-progress.md)
- [A running node just behind two lost slots gives stale reads](bugs/stale-reads-behind-two-lost-slots.md)
- [At twice their capacity over TLS, nodes confirm under 80% of it](bugs/open-tls-at-twice-the-capacity.md)
- [The unluckiest tablets miss their limits](bugs/open-unluckiest-tablets-miss-their-limits.md)
- [A region whose log can't be read stops the erasure of all uploads](bugs/unreadable-log-stops-erasure-of-uploads.md)
- [Visits a month apart must each carry the list of cells](bugs/open-visits-too-short-for-the-cells.md)

## No time for a fix

Options were weighed on paper at most.

- [A correction loses once a fast store's times have come](bugs/fast-stores-times-have-come.md)
- [A full tablet doesn't get a held capture back from a rollback that it hears of late](bugs/full-disk-drops-an-ended-capture.md)
- [One damaged edition and a kill during a rollback stop a region](bugs/killed-rollback-to-a-damaged-edition.md)
- [A slot that a lapsed update had sent lands in the restored backup](bugs/lapsed-updates-slot-lands-late.md)
- [A lost newest edition forks a tablet that was seeded with it](bugs/lost-edition-forks-a-seeded-tablet.md)
- [A lost newest floor stops the feed, promotions and backups](bugs/lost-floor.md)
- [A tablet of 0.2.0 gets no more deletes once its unread receipts are lost](bugs/open-lost-receipts-of-format-1.md)
- [After one lost edition, a backup that is called sound can't be restored](bugs/older-checkpoint-hides-a-lost-edition.md)
- [A receipt ends the held capture of another id with the same key](bugs/receipts-of-two-ids-with-one-key.md)
- [Resends can still undo a snapshot's own writes](bugs/resends-undo-a-snapshots-writes.md)

A CSV column of [words in brackets](bugs/sound-files-were-refused.md) stays refused, since it has two readings. [The open bugs' page](bugs/open-bugs.md) has what was seen only once, the leads, and the tests that have become weaker.
