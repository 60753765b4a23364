# A tablet that is leaving a region is still served

## The problem

After a reassignment a tablet searches its old regions until the new ones are complete, which takes hours on a slow link. The cloud refused it those regions at once, so
an online tablet went on returning records that had been deleted there.

## The options

| Option | Why not |
| --- | --- |
| Serve every region that the device has ever had | A reassignment would no longer take anything away from a token. |
| Serve the old regions for a fixed time | A tablet may be offline for longer than any time, and then start its move. |
| Send only the old regions' deletes | The tablet would hold no version that the cloud has published, so it could neither prove nor repair it. |
| **Serve them until its polls show that it holds each new region** | |

The control state derives the move from the assignment, and each arrival is one small entry in the control log. A tablet that never reports an arrival keeps its old regions, which
it has on its disk anyway, but it also gets their later records. `drop_first`, a new token and a revocation each end that at once. A poll in format 1 ends it too, as
a tablet of 0.2.0 has no use for it.

`drop_first` lasts for one move. It is off by default, since the tablet finds nothing of either region until its download ends.
