# What a bulk load reads, and where its time goes

## Problem

`cellsync fleet corpus --vectors 1000 --churn-s 1 --upserts 1500000` read 61 GB in release 0.2.0, against a target of 5. A [cache on the node's disk](whole-fleet.md#bulk-loads) had been
written for that, and was suspected of slowing the load. It couldn't have: no module declared its file, so it had never been compiled.

## Runs

Each is one run on a Xeon VM that had two to three times as many busy threads as cores, with the store and the cache folder in memory. The load varied, so the times compare only roughly.

| Build | Cores | Seconds | Processor seconds | Read |
| --- | ---: | ---: | ---: | ---: |
| 0.2.0 | 6 | stopped at 500 | 930 by then | |
| the cache not compiled in | 6 | stopped at 500 | 1,020 by then | |
| the cache, and the recall check's pairs screened in 8 bits | 8 | stopped at 1,100 | 2,530 by then | |
| those, and the encoder reusing its survey (chosen) | 8 | 613 | 1,670 | 2.48 GB |

The log alone is about 2.4 GB, so the reads are at their roofline. The cache's file reached at least 4.9 GB. Its cost on a real disk was not measured.

## Where the time goes

Single squared distances took 39% of a profile. I blamed the recall check, and gave it a screen that rules out no true neighbour. The same function then took about 70% late in the load, so that guess was wrong, and
the screen's own gain was never measured. The encoder made one more pass over a cell for each burst and each shell, though its survey had just measured those pairs. It now measures only what rounding leaves in doubt.
The function then took 10% of a profile, a third of the way through the load.

The root cause remains. The cloud retrained once, after about a minute, into 125 to 140 cells. It doesn't retrain again until one cell has 32,000 records, so the mean cell grew to twelve times its usual size, and each publish compares
its fresh records with whole cells. A quicker machine has loaded more by that first retrain, which may be why 0.2.0 once took 105 s. Retraining when the mean cell has grown a few times was not tried.
