# Refusing the tablets of releases before 0.4.0

**The problem.** Six open bugs needed a tablet of 0.2.0 or 0.3.0. Such a tablet [sends a lost write exactly as it sends a new one](bugs/old-tablets-resends.md), so no cloud can judge its uploads rightly after a restore.
Serving 0.2.0 also took a second set of rules for logging a write.

**The choice.** The cloud answers their polls and uploads with 409 `tablet_too_old`. Taking the uploads and refusing only the polls, as was done for 0.1.0, would have kept five of the six bugs.

| Request | Is an old tablet's if |
| --- | --- |
| A poll | It has format 1, or its build starts with `0.3.`. An empty build passes, as a tablet that can't read its own state sends that. |
| An upload | Its head has format 1, or lacks `asks_mode`, which every head of 0.4.0 has. |
| A fetch of receipts | It lacks the header `cellsync-paged`. Such a tablet would take the first page for all of them. |

Other downloads look the same in every release. They are served, but only a poll names a new one.

The token is checked against the store before the refusal. So a revoked tablet gets its 401 and its order to wipe, even from a node that has not heard of the revocation.
A poll is refused before it is relayed, because a writer of 0.4.0 would answer it. Its health is still recorded, so the fleet view names the tablets to upgrade.

**With the real programs.** Two tablets each of 0.2.0, 0.3.0 and 0.4.0 synced with a node of 0.4.0, which was then upgraded. The four old ones showed the message, went on searching, and appeared as `failing`.
One of each release was wiped. The others had 200 captures each, and once they were upgraded the feed had all 600 once.

## What stays, and why

| Code | Reason |
| --- | --- |
| Format 1's `Frame`, `Position`, `Gap` and `Health` | Stores have them. |
| Format 1's `Poll` | A lost tablet is never upgraded. |
| `publisher/receipts_v1` | A folder that was converted from 0.2.0 retires its old writes by these receipts. |
| The fence that a device's first request in format 2 logs | A node of 0.4.0 still takes format 1, and may run beside this release. |
| The queue for handshakes that name no protocol | A refused tablet of 0.2.0 still connects. |
| `resent/` among the store's names | Stores have such notes, though nothing writes or reads one now. |

**The cost.** A search's cursor from 0.3.0 is refused. Restores still carry over writes in format 1, but no test can make new ones, so only the frozen stores of `crates/frozen` cover that.
A random test of 200 such restores went with the old test tablet.
