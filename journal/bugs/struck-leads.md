# Leads that were struck

Each was on [the page of open bugs](open-bugs.md) with no script. So the histories here were written from one sentence each, and may miss what was first seen.

| What was seen | What was tried, and why it is struck |
| --- | --- |
| A wiped and seeded tablet hid a newer copy while offline. | 14 histories, with the copy in its first region or in one that it only reads. It is hidden only behind the tablet's own unsent write, and the answer then says `complete: false` and names no version of that region. An emptied folder can't tell offline whether its delete belongs there. |
| An upgraded tablet hid a read-only region's copy until its sync. | Folders of 0.2.0 and 0.3.0, with the delete sent and unsent, all show the copy. |
| After a wipe on a read-only disk, a restart showed everything again. | A disk that takes no write is the same before and after the order, so no open can know of it. The promises now say so. |
| An unsent correction lost to a region's deletion after `--accept-loss`. | It was reproduced in two forms. One needs a backup with no write of that tablet, and is fixed, with `unsent_correction_loses_to_a_regions_deletion.py` for its test. The other needs the app to be opened again, and is [a known issue](open-earlier-opens-corrections-lose.md). |
| A tablet that was upgraded from 0.3.0 had its shared resends held. | In eight histories they are shared, with and without a move, an earlier hold and a sync after the upgrade. A region that holds by then [holds them by design](false-resend-is-shared.md). |
| A tablet lost a region among nodes of two releases. A restore that 0.3.0 began may lose entries of the audit. | Both need a program from before 0.4.0, and those are now refused. Neither was tried. |

## Recall at the edges of float32

The data is 3,000 records of 64 dimensions in 30 clusters, with 50 or 300 queries. The truth is a search in float64, and the other columns are an exact search in float32 and a tablet's.

| Data | Exact float32 | Tablet | Why |
| --- | ---: | ---: | --- |
| l2, values near 1e-20 | 1.00 | 0.996 | |
| l2, near 1e-21 | 1.00 | 0.96 | |
| l2, near 1e-22 | 0.97 | 0.98 | |
| l2, near 1e-23 | 0.14 | 0.10 | The squared distances underflow. |
| l2, near 1e-24 | 0.00 | 0.01 | They are all zero, and so tie. |
| dot, three dimensions 1e3 or 1e12 times larger, or shifted by up to 1e5 | 1.00 | 1.00 | |
| dot, those shifted by 1e6 | 0.85 | 0.88 | No hit is over one rounding step behind the tenth. |
| cosine, a softmax of 20 times the values | 0.54 | 0.64 | The same |
| dot, that softmax | 0.89 | 0.65 | The same |
| l2, that softmax | 0.98 | 0.93 | See below. |
| l2, a softmax of 40 times the values | 0.87 | 0.72 | |

**The last two rows are a real loss, and were not mended.** Their records are a 1 among tiny values. This is [an open bug](open-saturated-softmax-under-l2.md).
Queries whose tenth distance is over a 300,000th of their length get 0.99 and 0.97, and the others 0.62 and 0.44. A rotation spreads the 1 over every value, and float32 then rounds the tiny ones away.
A cure needs a rotation in float64 or none, and so new codes. The limits now name the least distance.
