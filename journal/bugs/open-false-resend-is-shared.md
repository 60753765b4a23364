# Open: after a lossy restore, a token can share in a region that was set to hold

**Found by** a review of [the fix for shared resends](resent-shared-captures-were-held.md), which caused it. Release 0.3.0 holds such a capture.

**How it shows.** A region shares when `restore --accept-loss` runs, and is then set to hold. Until 30 days after that restore, a program with one of its tokens can say that a new capture had been shared, and it is shared unreviewed. No tablet of any release says that falsely.

**Cause.** Only the lost store knew which captures it had shared. A true resend and a false one can have the same bytes.

**What was tried.** Uploads that made this claim were sent to a real node, after each of these histories.

| History | At first | Now |
| --- | --- | --- |
| Hold, with or without a lossy restore after it | held | held |
| Any restore, hold, a lossy restore | shared, if the upload named a version before the hold | held |
| A lossy restore, hold | shared | shared |

The cloud now goes by its own version of the last lossy restore. So a tablet that resends only after two of those, with a change to `hold` between them, has its shared captures held, as in 0.3.0.

The last row stays, because undoing the fix is worse. The operator is told to repeat settings before letting tablets in, and that would take every lost capture out of the other tablets' searches.
This hole takes a forged upload as well, in a region where the backup let that token share. Revoking the token ends it.
A limit on the writes' times would not help, as the sender chooses those. A signature for each shared capture would, but no release has given tablets one.

**Tests.** `no_token_shares_in_a_region_that_was_set_to_hold_after_a_lossy_restore` is expected to fail. `no_token_shares_in_a_region_that_held_at_the_last_lossy_restore` covers the second row.
