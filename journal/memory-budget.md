# One budget of memory

This follows [outlines](outlines.md) and [the page cache](page-cache.md).

## Problem

Planes, outlines and the plan of the page cache each read the free memory, and each changed what the others read. So [upkeep never ended with three regions](bugs/upkeep-never-ended-under-a-cap.md), and [outlines were derived anew at each burst of an app](bugs/outlines-derived-anew-at-each-burst.md).
The figure itself listed what can't be reclaimed, and the list was short, so [apps were killed](bugs/planes-killed-capped-apps.md).

## The design

**The room** is what the kernel could free (a limit less its usage, plus the lists of files' pages), plus the planes and outlines that it couldn't. Pages under `MADV_FREE` move to the lists of files. So the room is the same whether outlines exist, are offered, or have been taken, and nothing has to know which.

**The deal** is a pure function of the room and of each index's sizes: planes, outlines, the planes of a first download, and the page cache for the rest. Only the page cache's plan looks at what is held, and nothing looks at that plan.

**Margins are on the room, not on the state.** An index gets what the deal gives it, and keeps what the deal would give with 80 MiB more for planes, or 24 MiB for outlines. So what has just been begun is never due to be dropped. A test checks that no whole index's share shrinks as the room grows.

**Time tells a burst from a change.** Offered outlines are dropped, or exchanged for finer or coarser ones, only after a minute in which they were never right. What the kernel can't take is dropped at once, and returns at most twice a minute.

One check of the present state is left, and it can only delay: a step of planes must leave half of the spare memory. Old snapshots, and a node's idle replicas, may hold more than they were dealt.

**Loops that remain can't starve.** The kernel can undo any loading, so every sixteenth step goes to the upkeep of what is stored, if any is due.

It removed `has_room_for`, `Memory::planes` and `keeps`, `ahead_of_codes`, the count of the process's outlines, and `Disk::heap_bytes`.

## Outlines are copied out

A reader held `&[u8]` over pages that could turn to zeros, so the compiler was free to read a byte twice and assume that it was the same. Now offered memory lends only atomic words. A reader copies the outline, or the head that a screen needs, and then looks at the marks.

A loss used to give up its block of 32,768 rows. Now it only makes readers of that block look at the marks first, and upkeep reads the codes of just the stripes that lack any.

A full tablet under 1,000 MB gave the same hits before and after, for 1,000 searches with and without a filter of 1%. In three runs each on a busy VM, the median was 5.2 to 10.3 ms before and 4.6 to 6.0 after, so any cost of the copy is under that noise.

## After a boot

`trials memory --memory-mb 1000 --slow-disk 600`, on a VM with a load of 50 to 150 on 32 cores, without link-time optimization. Recall was 0.994 to 0.996 in each run.

| | Runs | Slowest search, s | Searches over 0.4 s | Warm after, s |
| --- | ---: | ---: | ---: | ---: |
| Before | 1 | 7.5 | not counted | 91 |
| **The open asks for the leaves, and none is evicted under a search** | 2 | 2.8, 3.3 | 14, 19 | 30 |
| And upkeep asks for four blocks of codes ahead of their outlines (86159eb8) | 3 | 3.9 to 5.7 | 6 to 10 | 20 to 23 |

Leaves are padded, so a search asked for each by itself. In the order of their files they take about 140 requests, and the first search took 0.5 s or less. They are let go only when the last snapshot without their planes has gone. The two changes were not measured apart.

**The target of 1 s is missed.** The slowest search is now a scattered query that comes before the outlines. It made 1,700 to 2,000 requests, nearly all for codes, and the disk serves 600 in a second. Ordinary queries make up to 700 then.
Only fewer candidates would help, or outlines that are there at the open, which would take 416 MB of disk.

Reading ahead brought the outlines sooner. But the hard search then queued behind upkeep's reads, and kept its snapshot, which lacked them. So it was taken out.

## Options that lost

These were reasoned, and not built.

| Option | Why not |
| --- | --- |
| Offering the planes too, so that no estimate can kill | A page of zeros passes for signs. Marks would need a look in each of the 384 planes' lines. |
| Dealing from the least room of the last minute | It is one rule for all bursts. But a download's own heap would put the outlines off by a minute, just when searches begin. |
| Dropping offered outlines at once, with a minute's wait | An app that takes 160 MB for each photo would leave a tablet with none, though the kernel had taken nothing. |
| Dropping them once half are lost | It needs a census of pages. And with a quarter lost for good, searches would read hundreds of codes for ever. |
| Skipping an index that doesn't fit, for a later one that does | More room could then take a share away, and margins on the room would no longer prevent a loop. |
| Finding a hidden limit by offering a probe | It would push out the page cache at each step. |

## A wrong guess

Finer outlines at first needed 40 MiB more than their share, as a margin. `upkeep_spins_beside_another_process_under_the_cap.py` then failed in one run of two: its outlines didn't return in full after the other process had gone. That run left no trace.
The likely cause is that they were begun with fewer planes while the other's memory was still being freed, and its cap has only 18 MiB to spare. The minute's wait already prevents a loop, so that margin went, and outlines now leave 144 MiB in place of 160.

## What it can't see

A container under version 2 of control groups has no file that tells of a limit above it, and under version 1 none that tells what its neighbours take. An app that takes more than the spare memory within one second is killed before upkeep can drop the planes.
On a node, a replica's upkeep runs only after a search has asked for a newer version, so an idle one keeps its planes.
