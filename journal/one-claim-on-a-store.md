# One claim on a store

**Problem.** A backup or a restore takes many steps, and cleans up after a killed run of itself. It couldn't tell a killed run from [one that was still going](bugs/commands-excluded-nobody.md).
The store has only create-if-absent, and running a killed command again must go on working with no further option.

**Options.** They were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| One object, removed by hand after a crash | It breaks "run it again", and a nightly job would stop for good. |
| One object with a date of expiry | It compares the calendars of two machines. |
| One object that its holder overwrites | A holder that was paused overwrites its successor's claim. |
| A numbered series, where renewing and taking over are both a create of the next number | Chosen. The store decides between the two. |

Old numbers are removed, so that a refused command leaves nothing behind. That frees them, so each create is followed by a look at its predecessor.

The store can't fence writes. The holder's work is therefore not polled while its last renewal is over 5 s old, which is half the lease. Writes that were already under way can still land.

**Nodes don't take the claim.** Refusing every store with a heartbeat would add 130 s to each restore after a kill, and would rule out a restore through running nodes.
They are [closed instead](bugs/nodes-beside-a-restore.md), by the object that they already read before each request. Only the heartbeats of earlier releases make the command wait.
