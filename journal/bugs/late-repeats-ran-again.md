# A late repeat of an admin write took effect again

## How it showed

A rollback's answer was lost, 1,100 small writes were confirmed, and the command asked again with the same
`Idempotency-Key`. The rollback ran twice, and undid them all. The same happened to a copy that had waited in a
paused node, and to an upsert whose record had been deleted in between.

The control log's writes needed no 1,100 others. One retry by the Python client wiped a tablet that had been
enrolled again, revoked a new key of the same name, or turned `hold` back into `share`.

## Cause

A region's state remembered 1,024 request ids. A request also carried the slot at which it had arrived, so that a
copy older than that memory could be refused. But each copy was stamped as it arrived, so a client's repeat always
looked new. The control log and a region's settings had no request ids at all.

## Fix

The first copy stores its slot in `requests/`, and later copies take it from there. The log already says what
became of the request, a few slots on. So the state's memory is only a cache, and a copy that it doesn't cover
reads the log. Entries of the control log, and of settings, now name their request too.

Three things were not obvious at first.

- **A write that changes nothing must be logged.** Moving a tablet to the region that it has is answered 200. Without
  an entry, a late copy would move it back after a real move.
- **So must a refusal.** A 404 for wiping an unknown tablet promises that nothing has changed, and a late copy
  would wipe it once it is enrolled. Storing the refusal beside the claim isn't enough, as a paused copy may have
  looked there already. Only the log orders the two.
- **The memory of those entries is kept out of checkpoints.** An older node would drop it when it wrote one. As
  it is, the fix needs no new store format, and holds from the upgrade on. New nodes pass no admin write to an older one.

## Options that lost

These were weighed on paper, and none was built.

| Option | Why not |
| --- | --- |
| Seven days of ids in the state | At ten writes a second that is six million ids in each checkpoint. |
| An index of forgotten ids, in segments | Each write would have to search it, or each node hold it in memory. It costs no write for a request, though. |
| A lock, so that only the first copy ever runs | A node that died with it would make the request fail for good. |
| One folder of claims, each with its date inside | A collection would read millions of objects. The period is in the name instead. |

The first version also made claims for requests without a key, as the node makes one up. Two tests that expect a
refusal to leave the store as it was showed that. Now such a request has a claim only once another node has seen it.

The test of an idle cloud's cost then rose from $22 to $34 a month. The node that took its writes no longer read
each region's log to stamp them, and that node happened to keep the audit, so it opened 275 logs inside the measured ten minutes.
Opening a log that was never collected now takes one listing instead of two.

## Tests

`crates/cloud/tests/node/admin/repeats.rs` sends fourteen writes and four that are refused. It repeats each after
an answer, and as a copy that was paused in its commit, and repeats the fourteen after their node died unanswered. Another
test waits seven days. The simulator repeats answered writes late, with a memory of as few as four requests.

## Cost

A write with a key takes one more small object and two reads, side by side, before its commit. An answer that the
log can't give again takes another write. The object stays for 8 to 16 days, and a backup copies it.
On a folder store and a loaded machine, a development build took a median of 12, 26 and 24 ms for a one-record change
with a key, and 11, 10 and 16 ms without.
A refusal takes a slot, even in the log of a region that doesn't exist, and that slot stays until the region does.

A refusal is now final for its key, so a client that has put the cause right needs a new one. A repeat gets 409,
and is told to check, if the log can't show its fate: the slots were collected, the store was restored, or
16,384 slots have passed with no verdict.
