# Comparing with the peers fairly

**Problem.** A ratio means something only if the other side got its best. Each of these would have flattered cellsync.

**Faiss was running matrix code from 2004.** An IVF-PQ build at 2M had not finished after half an hour. A profile put 88%
of it in `sgemm_kernel_PRESCOTT`: the OpenBLAS 0.3.15 in Faiss's wheel doesn't know Emerald Rapids, and falls back to
SSE3. The same call rotates each query in the IVF indexes. The command now sets `OPENBLAS_CORETYPE`. I had blamed the
machine's load, and reniced the build before I profiled it.

**Equal recall can be unfair.** To fit a tablet the peers keep 8 bits a value, which caps their recall: USearch at 0.953 on
text and 0.81 on clusters, ScaNN at 0.954 on clusters. Near its cap a peer's time climbs steeply. On 2M clusters Faiss's
HNSW needs efSearch 77 for 0.95 and 640 for 0.972. So the summary also sets cellsync, at its own higher recall, against the
best peer at only 0.95.

**Tuning cost more than building.** The first tuner bisected every refinement depth for seven recalls, up to 2,048 probes,
and spent twelve minutes on three and a half peers. It now tunes for the two recalls in the tables, starts from the deepest
refinement and stops at the first that falls short, and draws the plot's curve from multiples of the tuned effort. Recalls
are saved beside each index.

**The IVF indexes were handicapped on clusters.** At 2M both levelled off at 0.855, against 0.97 on 100,000. They find
their lists through a graph, and separate clusters give a graph nothing to climb. Rows had been added at its default width
of 16, into the wrong lists. They are now added at 256, and the width at search time is a third setting: both reach 0.972.

**The binding is not the cost.** At k = 10 a search from Python takes 2 µs more than the library reports on small sets, and
5 µs more at 2M, where the search has pushed the interpreter out of the cache. The
query is copied, so that the GIL can be released, and nothing else is converted until it is read.

**Half of SymphonyQG's time is not shown for 0.3.0.** The comparison was not run again, because the Python binding was not built in time. The last run is below, from commit c35b7ec on one EPYC core.
It missed by far: typed queries took 3.3 times as long as SymphonyQG's at 0.97. They now read about a fifth of the bytes, and even a fifth of the time would miss. That is an estimate.

| Engine | Held-out: recall | p50 / p99, µs | Typed mix: recall | p50 / p99, µs | Memory, MB |
| --- | ---: | ---: | ---: | ---: | ---: |
| cellsync, on its defaults | 0.990 | 269 / 1,443 | 0.978 | 1,249 / 1,611 | 893 |
| SymphonyQG, tuned to 0.97 | 0.971 | 64 / 106 | 0.970 | 384 / 537 | 4,625 |
| SymphonyQG, at cellsync's recall | 0.990 | 159 / 249 | 0.979 | 551 / 778 | 4,625 |

The others were each run on a busier day. At 0.97, the typed mix's p50 was 2.5 ms for ScaNN, 3.2 for Faiss HNSW and 22 for Faiss IVF-RaBitQ. USearch and Faiss
IVF-PQ have not been run at this size.

## Release 0.5.0

[The benchmarks](../docs/benchmarks.md#beside-the-peers) have the table. Its library was built from f999db15, and the Xeon VM had a load of 100 to 170.

**"At equal recall" now flatters cellsync.** Its recall rose to 0.995, which no peer with 8-bit values reaches. SymphonyQG takes twelve times as long for 0.991 as for 0.97, so the table gives both.
cellsync itself takes about twice as long as at c35b7ec, whose recall was 0.978 and rested on a guess.

**Two runs were thrown away.** The first gave cellsync 7.8 ms, and a profile showed that the Python library was an unoptimised build.
The second had one round of 10.9 ms, at a slightly higher recall. Planes are derived by upkeep after each open, and upkeep gets little time on one core that searches keep busy, so that round was probably plain scans. The tool now waits for upkeep.

ScaNN was timed by the tool's functions in a run of its own, in which cellsync's typed p50 was 2.2 ms. Its highest recall on typed queries was 0.991, with all of its leaves, and timing that was stopped after three minutes.
It took 2.5 ms at 0.97 in the last comparison and 9.9 now, which is not explained. USearch's build was stopped after ten minutes.
On four cores SymphonyQG took 307 s to build, Faiss HNSW 548 and ScaNN 557. cellsync took 11 s from its bundle.
