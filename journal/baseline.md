# The baseline

Later versions are timed against commit `26394d48161878f02e29a49c56e290446e900b79`, tagged `baseline`.
The command is the same on both, needs no download, takes five or six minutes, checks recall and prints
the search p99 last:

```sh
cargo run --release --bin cellsync -- fleet --preset bench
```

## Why this commit

The first commit that ran end to end, `d7d139e`, broke promise 1 in the main job. Of about 4,100 searches
for one of the tablet's own captures, by its exact vector, 7 missed it. The stop rule measured the small
index of captures against the big region's best leaf. The baseline is the first commit that was run after
that fix.

## Its main job

`cellsync fleet --data FOLDER` on 2M real text vectors: 200 kbps, cuts, one crash, 4 cores and a cap of
1,000 MB. Every promise held. The machine (32-core Xeon, Emerald Rapids VM) was at a load of 80 to 125
from other work, which the tails show, and the wait over HTTP most of all.

| Figure | Baseline |
| --- | --- |
| Search in the tablet, p50 / p99, 46,378 searches | 0.36 / 5.0 ms |
| The same over HTTP, from when each was due | 0.85 / 22.8 ms |
| Recall@10 | 0.967 |
| Downloaded / uploaded | 2.67 / 21.24 MB |
| Heap at its peak / disk | 93 MB / 1.02 GB |
| Read back from disk in the shift | 895 MB |

Its files and heap together are over the cap, so most queries wait for the disk. That, and not the search
loop, decides its p99.

## 0.1.0 beside it

The figures are in `docs/targets.md` of release 0.1.0. Three of them went the wrong way, and were not
profiled: catching up at 2 Mbps, bytes read from the disk, and one search of 19 ms.

The main job's p99 on text was 538 µs at `931dd5a`, on a Xeon, and is 923 µs on an EPYC whose memory the peers' benchmark
was using. The index alone, 20 ms apart, went from 463 to 723 µs between those machines, and was quicker than before when
both builds ran on one. So it is probably the machine, but the whole tablet was not run both ways.
