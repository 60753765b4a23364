# The year in fast motion

## How time passes

Retentions on the tablet and in the cloud are guarded by the monotonic clock, so a faked calendar
expires nothing. The example instead shortens every retention to match a week of a few seconds. The
tablet is a process of its own, since its heap can't be told from a node's within one.

## What it found

Three runs, each on the code of its hour, on a machine with a load average of 50 to 120.

| Run | Recall | p99 | Heap |
| --- | --- | --- | --- |
| 2 million, 6 weeks | 0.958 to 0.981 | 0.2 ms in week 0, then 10 to 18 ms | 171 to 210 MB |
| 2 million, 16 weeks, with a cap on a query's work | 0.948 in week 1, **0.927** in week 5, 0.975 or more from week 7 | 0.2 ms, rising to 9 ms | 78 to 124 MB, flat from week 7 |
| 500,000, 52 weeks, with the cap relaxed | 0.955 to 0.991 | 0.35 ms, then 1.4 to 8 ms | 34 to 73 MB |

The first showed that the allocator kept freed memory, on tablets and nodes alike. The second broke
the promise of recall: queries about a topic that has only just appeared have their neighbours all
over the index, and the cap gave up on them. Search now lets such a query run on. In that run, disk
(1,390 MB) and the week's download (3.4 MB) were flat from week 6, and the tablet wrote about 430 MB
a week for 54 MB of captures.

## Open

In the third run, p50 rose from 0.13 ms to 0.40 ms by week 39 while recall sagged to 0.955, and both
recovered in week 40. A fresh build stayed at 0.11 to 0.14 ms. So something in the leaves wears under
drift and is renewed too late. I have not found what. The heap's slow growth is also unexplained.

The full-size year was not finished: a week took 40 s, and the code under it was still changing.
