"""`cellsync import` fails on a link of 1 Mbit/s that pauses for 12 s in every 40, with four URLs.

A part is now given up once a check of health takes 5 s, and starts again from nothing. That limit
doubles only when every URL has been tried, so the eight attempts end at 10 s.

Right: the import ends, as it did before, and sends its 5 MB about once. With CONTROL=1 the link
doesn't pause. It takes minutes, so it is one to run by hand.
"""

import os
import time

import numpy as np
from bucket import attempt, last_line, staged, vectors
from link import UP, Link

NODES = int(os.environ.get("NODES", "4"))
PERIOD_S, PAUSE_S = 40, 0 if os.environ.get("CONTROL") else 12


class Pausing(Link):
    """Loses no byte and no connection."""

    def _pace(self, way, size):
        time.sleep(max(0.0, PAUSE_S - time.monotonic() % PERIOD_S))
        super()._pace(way, size)


def main(rig, _):
    links, points = [Pausing(rig.node().port) for _ in range(NODES)], vectors(3300, 384)
    for link in links:
        link.bytes_per_s = 125_000
    np.save(rig.dir / "all.npy", points)
    began, urls = time.monotonic(), ",".join(link.url for link in links)
    status, text = attempt(rig, "import", "--url", urls, "--region", "r", "all.npy")
    sent = sum(link.carried[UP] for link in links)
    print(f"status {status} after {time.monotonic() - began:.0f} s and {sent / 1e6:.1f} MB")
    print(last_line(text))
    return status != 0 or sent > 2.5 * points.nbytes


staged(main)
