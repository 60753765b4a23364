"""A healthy node with an empty link turns tablets away, because the OTHER nodes answer pings a
little late.

Three nodes run on loopback. Two of them lose 0.4 s of each second, as on hosts that withhold time.
The third is never touched, and 36 tablets upload to it at 200 kbps each: under 1 MB/s. It takes the
late pings for a sign that its own link is full, and answers every poll and every new drain with
429, "this node has all the work that it can do", while it uses a part of one core. So one more
tablet's syncs are refused.

Right: a node with processor time and room on its link serves tablets. It refuses none.
"""

import os
import random
import re
import threading
import time
from pathlib import Path

from bucket import node_on, staged, vectors
from link import Link
from rig import status_of

UPLOADERS, PAUSE_S, LIMIT_S = 36, 0 if os.environ.get("CONTROL") else 0.4, 30


def refusals(node):
    return sum(
        map(
            int,
            re.findall(
                r'^cellsync_requests_total\{.*status="429".*\} (\d+)',
                node.call("GET", "/metrics"),
                re.M,
            ),
        )
    )


def processor_s(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main(rig, _):
    healthy, *others = [node_on(rig, rig.dir / "store") for _ in range(3)]
    for region in ("busy", "quiet"):
        healthy.upsert(region, ["kept", "deleted"], vectors(2, 384))
    rig.cli("region", "busy", "--captures", "hold")
    tablet = rig.tablet("late", healthy.url, "quiet")
    tablet.sync(60)
    uploaders = []
    for at in range(UPLOADERS):
        link = Link(healthy.port)
        link.bytes_per_s = 25_000
        uploaders.append(rig.tablet(f"t{at}", link.url, "busy"))
        uploaders[-1].add(vectors(1200, 384, seed=at))

    end = time.monotonic() + 15 + LIMIT_S

    def withhold_time(node):
        while PAUSE_S and time.monotonic() < end:
            node.pause()
            time.sleep(PAUSE_S)
            node.pause(False)
            time.sleep(random.uniform(0.45, 0.85))

    for node in others:
        threading.Thread(target=withhold_time, args=(node,), daemon=True).start()
    for uploader in uploaders:
        threading.Thread(
            target=status_of, args=(lambda it=uploader: it.sync(120),), daemon=True
        ).start()
    time.sleep(15)
    began, used, times = time.monotonic(), processor_s(healthy), []
    while (asked := time.monotonic()) < end:
        status_of(lambda: tablet.sync(LIMIT_S))
        times.append(time.monotonic() - asked)
        time.sleep(0.5)
    share, refused = (processor_s(healthy) - used) / (time.monotonic() - began), refusals(healthy)
    assert refused or all(it.status()["pending"] for it in uploaders), "the uploads ended too soon"
    print(
        f"the untouched node refused {refused} requests with 429, while it used {share:.0%} of one "
        f"core; "
        f"the slowest of {len(times)} empty syncs took {max(times):.1f} s"
    )
    return refused > 0


staged(main)
