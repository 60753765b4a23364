# A moved tablet with an erased folder sent its captures to the region that it had left

**How it showed.** An independent test that followed the manual as a new user. A tablet finished a move, its app's data was cleared, and it worked offline. Its captures went to the old region, where they were shared, and they left its own search.

**Cause.** A new folder takes its regions from the token, and a move issues no token.

**Fix.** The cloud notes when a folder has held the device's first region since that changed, and says so in each reply. If a folder hears that in its first survey, another folder has finished a move of which it knew nothing. It then saves its unsent adds again in the right region's log, with their times, and renames its unsent files.
An add that arrives with the time and the content of one in another log ends that one, also when an open replays it. So each move is as atomic as an append. The new write ids follow from the old, so a backup of the folder sends nothing twice.

| Option that lost | Why |
| --- | --- |
| Move a new folder's adds whenever its first region has changed | A tablet that works offline from its first day, and is then moved, would share what it captured under `hold`. |
| Compare the folder's age with the move's | An erased tablet often has a wrong calendar, and the outcome would hang on it both ways. |
| Refuse the token | The captures are saved before any refusal can come, and a new token would still send them to the old region. |
| Keep the write ids | A stream has one region, and a crash or a later move back would give it two. |

The first build stopped the leak, and its sync then ended with nothing sent: a sync waits only for the streams that it began with.

**What the cloud can't know.** A tablet that never heard of its move captures for its old region, as any offline tablet does. That covers one that is moved before its first open, or erased before it had the new region, and a backup from before the move. So does a move that only reorders regions which it has held since an earlier move, a folder that has a bundle of its new first region, and a move that ended on a node of 0.5.0.

**What is left.** [Three more ways](open-finds-of-a-review.md) were found by reading.

**Cost.** A second folder that has never synced, or a backup of one, also takes to the new region what it captured before the move, and one test of clocks now lets its copy sync first. Two bytes in each reply to a moved tablet. The first sync of such a folder writes its captures a second time, and fails until the disk has room for that.

**Tests.** `tests/faults/writes/erased_tablet_shares_captures_in_the_region_it_left.py`, and `crates/field/tests/field/writes/stale_tokens.rs`, which strikes each write to the disk with four faults. The simulator's races of writers model the rule. Its other runs make no add on an emptied disk until the tablet knows its first region, since their model fixes an add's region when it is made.
