# Threads for one search

## Problem

A hard query scans about 120,000 codes at the speed of one core's memory, which takes over a millisecond. A tablet has four cores, and
three of them are idle. But queries come milliseconds apart, so those cores are asleep, and a scan's steps last only tens of microseconds.

## Options

Fault notes on 2M text, 2 ms apart, on four cores of a busy machine. Each row was timed in turn with one core, and the machine's load
changed between rows, so only each row's ratio counts.

| Design | Median, µs | One core, µs | Why |
| --- | ---: | ---: | --- |
| A rayon scope for each step | 1,783 | 1,101 | A scope waits until each task has been picked up, so every step waits for a thread to wake. A worker that waits may also take on another search's job. |
| Helpers that may join a job, each with its own best codes, which are merged | 1,444 | 1,628 | The caller never waits for a sleeper. But each thread's threshold is loose, so it keeps too much, and the merge is serial. |
| The same helpers, with one threshold for each batch (chosen) | 870 | 1,497 | The threshold comes from a sample of the ranks so far, so there is nothing to merge. |

The first guess was that the pool which upkeep already uses would do. It made searches slower than one core.

Waking a thread costs its caller tens of microseconds, so the caller wakes one helper, and each helper wakes the next. Helpers look for
work for about 200 µs before they sleep, which covers the gaps between one search's steps and not those between searches.

## Choice

`kernels::Team`, with batches. A batch's threshold is fixed before it starts, so the answer is the same on any number of threads. Four cores
give 1.7 times the speed of one, not four: choosing the leaves and the final scoring are still serial.

## Why four cores gave so little

A timeline of each step showed that opening leaves took 369 µs on four cores and 464 on one, although four cores do have four times the
bandwidth. Any thread took any batch, so what one wrote in a step another had to fetch in the next. And the last helper of the chain
woke 300 µs after the first was called.

Fault notes 2 ms apart, five runs of each in turn, on a busy machine:

| Design | Median, µs | p99, µs |
| --- | ---: | ---: |
| batches of 48 leaves, for whoever is free | 1,315 | 2,328 |
| four shards, each kept by one thread, with the scoring shared too | 1,131 | 1,697 |
| eight shards | 1,153 | 2,345 |

Waking the helpers at the very start then took another tenth off, and costs an easy query 20 µs. There are now twelve shards, because the
Cortex-A55 model showed four taking two turns on the three cores that a sync leaves.

The caller used to yield while it waited for a helper. Beside background work, that can give its core away for a whole time slice.

## The main job's p99 was not the search's

In a tablet under the 1 GB cap, opening leaves took 500 µs at the median and 4,700 at p99, for twice the leaves. About one search in two reads a
page of payloads or codes from the disk. Any such read switched on fetching for the next eight searches, which then made a system call for
each of 4,000 leaves that were all in memory. I had looked at that tablet's profile before and called it flat, which it is on average.

Leaves and codes now each have their own rate of misses, and are fetched when a miss would cost more than the calls do.

The payloads of the hits don't fit under that cap either, so the answer waited for the disk at its very end. A long search now asks for those of its
best hits so far. That took p99 from 2.8 to 2.5 ms, and p99.9 from 6.1 to 3.2.

## What is left

Of a hard query's 850 µs on a quiet machine, about 300 pass before the helpers can start: ranking the leaves, and the first two rounds.
The rest moves 15 MB at the speed of memory.

| Tried or worked out | Outcome |
| --- | --- |
| Leaves of 352 records, for 192 | A third fewer leaves opened and a quarter more codes, at the same recall and about the same time. |
| Ranking 2.5 or 5 blocks for each that is scanned; margins of 1.7 to 2.4 | Each trades recall for time at about the rate that the ceiling does. |
| Codes of the top 192 principal components, on paper | They hold 94% of what tells a typed query's neighbours apart, and would save about a quarter of the time. They need a trained projection, and gain nothing on data whose variance is even. |
