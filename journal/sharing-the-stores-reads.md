# Sharing the store's reads

## Problem

A shift change of 0.4.0 made 14 `GET`s for each commit, which for 300 regions is over one S3 partition's 5,500 a second. Two later checks added to that:
each poll lists the slots behind a gap, and each upload shows a witness. The target is 2,000 a second, with no check made weaker.

## Options

The figures are from `three_hundred_busy_regions_on_six_nodes_take_under_two_thousand_gets_a_second`, on a virtual clock. A read takes 20 ms and a write 40 ms.
Each region has six tablets that upload and two that poll, with pauses of under half a second. It has no downloads.

| A second | `GET`s | `LIST`s | Commits |
| --- | ---: | ---: | ---: |
| Before | 4,910 | 420 | 455 |
| Only the writer's check of witnesses | 2,857 | 432 | 465 |
| Only polls that share a commit | 3,833 | 657 | 472 |
| **Both** | **1,460** | **582** | **460** |

The last three rows also have the shorter reread, which saves no request while entries are under 16 KiB.

**The writer checks an upload's witness.** A witness names the slot of the last reply. The writer has its digest in memory, but each other node read and decoded it, so every commit cost five more `GET`s.
The witness now goes with the reference, and the writer checks it before it logs. That holds only if the upload writes to one region, records no dates, and all nodes run one build, as 0.4.0 would skip the field.
Otherwise the node that has the upload checks it, as before. It also does so before it answers if a writer's report doesn't say that it has.

**A poll shares a commit.** On a busy node both wait up to half a second for a turn. Winning a slot finds the log's end, and an append checks the floor and the slot before, as a read does.
So a poll or a survey waits for the next append *to begin*, which then lists the later slots in place of asking for the nearest. If that finds any, fails or takes 800 ms, they read as before. On a quiet node nothing changes.

**The last slot is not decoded again.** `Log::is_stored` downloaded and decoded it for each read and commit, which after an enrolment of 10,000 was 10 MB a second for each node.
A node now remembers its length. A read fetches only the digest of an entry over 16 KiB, which shows a slot that is lost, cut short or replaced.
A commit still fetches all of it and checks its checksum, in one request, since nobody could read a write that was logged behind damage.

## Rejected

- **Noting a witness as known when the writer reports it.** It needs no new field. But a node that outlived a store's going back, and the writer, would then vouch for a lost slot.
- **A listing in place of the floor's `GET`.** The newest slot is never collected, so an empty listing proves as much in a bucket. A folder's listing has no order, and can miss both an old slot and a new one.
- **A listing with every commit.** It costs twelve `GET`s' price, so only a commit that a poll waits for makes one.
- **A lease on the floor.** Clocks would then decide what is safe.

## What is left

A commit takes two `GET`s and a `LIST`, or three `GET`s, so 460 commits take at least 920. The rest is mostly the control log and the nodes' heartbeats, by reading the code.
The model is too short to show the slots that were then read back, which [a writer now remembers](what-an-upload-costs.md).
The aim of 1,000 needs fewer commits, which would delay confirmations. We expected `LIST`s to fall, and they rose by two fifths, as polls are now answered by each commit.
