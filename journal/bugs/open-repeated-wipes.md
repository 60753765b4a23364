# After a lossy restore, a second wipe of one name reaches nobody

**Found by** an independent test of [the fix that lets a wipe reach later tokens](wipe-missed-a-token-from-after-the-backup.md). Release 0.3.0 reached no such token.

**How it shows.** Two tablets of one name were lost and wiped since the backup. The operator repeats both wipes, and the second tablet keeps its records. Enrolling the name between the two wipes works.

**Cause.** Wipes are counted by the tokens that the store knows, and the second finds none that is new.

**What was tried.** The cloud now says when a wipe changes nothing after a lossy restore, and that enrolling the name first helps. The answer has that `warning`, the command prints it, and Python warns of it.

It can't do the wipe itself. The same store and the same two calls also arise if one wipe is repeated by mistake. Counting both would then wipe the replacement, which may have the only copy of confirmed captures.
Nor is the call refused, since a revocation that got 503 must be asked again until it succeeds.

**Tests.** `tests/faults/access/repeated_wipes_miss_the_second_lost_tablet.py` is expected to fail. `a_wipe_that_changes_nothing_after_a_lossy_restore_says_so` covers the warning.

**Whether the information is gone.** It is. Only the lost store knew that the name was enrolled and wiped again, and the unknown token says only that one wipe had preceded it. That is as true of a replacement as of a second lost tablet.

**Weighed, and not built.** A second kind of order could erase the downloaded records and keep every capture, which would lose nothing in either case. But a wipe that is repeated after a 503 would then cost a replacement its whole download, and a lost tablet would keep a week of captures.

**An attempt to refute that.** A second reader noted that the operator knows how many wipes there were, and could give that count. That is so, but no option was added, as an enrolment between the wipes gives the cloud the same fact, and the warning asks for it.
A count would also be the easier one to get wrong. A secret counts wiped tokens, and not wipes, so a wipe after two replaced tokens counts as three.

Two ways that need nothing from the operator fail too.

- Counting each wipe that has a new request id spares the retries of one command. It doesn't spare the command that is run again after a 503, which then erases the replacement's confirmed captures.
- A third tablet's token shows that the second was wiped. But the restored store can't check an unknown token, so whoever has held any token could have a replacement wiped.
