"""If a process's first large search runs while it has one core, no later search ever uses another.

The helper threads are made once for each process, and take their number, their cores and their
priority from the thread that searches first. Android keeps an app in the background on a few small
cores, and gives it the rest when it comes to the front. Here the tablet starts on one core, answers
one search, and is then given all cores. It needs two.

Right: later searches are shared among the cores. With CONTROL=1 the first search comes after the
move.
"""

import os
from contextlib import suppress
from pathlib import Path

from bucket import staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"


def threads(tablet):
    return list(Path(f"/proc/{tablet.process.pid}/task").iterdir())


def main(rig, _):
    cores = os.sched_getaffinity(0)
    assert len(cores) > 1, "it needs two cores"
    _, tablet = rig.pair(vectors(60_000, 384))
    tablet.settle()
    tablet.prefix = ["taskset", "-c", str(min(cores))]
    tablet.restart()
    queries = vectors(200, 384, seed=1)
    if not CONTROL:
        tablet.search(queries[0])
    for thread in threads(tablet):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)
    took = sorted(tablet.search(query)["took_us"] for query in queries)
    helpers = [it for it in threads(tablet) if (it / "comm").read_text() == "cellsync-search\n"]
    helped_ms = sum(int((it / "schedstat").read_text().split()[0]) for it in helpers) // 10**6
    print(f"{len(helpers)} helpers ran for {helped_ms} ms; the median search took {took[100]} us")
    return helped_ms < 5


staged(main)
