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
