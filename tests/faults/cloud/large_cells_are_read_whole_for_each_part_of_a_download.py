"""A first download makes the node read a large cell once for every 2 MB of it, so its cost grows
with the square of the cell.

There is no fault. Three regions are imported one after another, and the last two each have one kind
of equipment. The second outgrows its cells, so the node retrains, and then rests for six hours. The
third, of 300,000 records, so stays in a few cells. A tablet downloads it. A cloud of 600M records
has cells of that size for good if its regions differ, since all of them share 2,048 centroids.

Right: "Epochs keep cells even, which bounds what a change or a repair reads" (docs/publishing.md).
The node reads five times what the tablet downloads at most. With CONTROL=1 the third region has the
first one's topics.
"""

import time
from pathlib import Path

import numpy as np
from bucket import staged, vectors
from link import DOWN, Link
from weeks import CONTROL, HOUR, fast_node, set_time

DIM = 384


def records(count, kind, seed):
    """Topics of 300 records each, which have `kind` in common."""
    topics = np.tile(vectors(count // 300, DIM, seed), (300, 1))
    return 0.6 * kind + 0.6 * topics + 0.5 * vectors(len(topics), DIM, seed + 1)


def main(rig, _):
    node = fast_node(rig, rig.dir / "store")
    general = records(150_000, vectors(1, DIM), 10)
    rig.load("general", general)
    rig.load("pumps", records(90_000, general[0], 20))
    set_time(rig, 120)
    for _ in range(60):
        if node.call("GET", "/v1/regions/pumps")["epoch"] > 1:
            break
        time.sleep(1)
    if CONTROL:
        rig.load("breakers", np.tile(general, (2, 1)) + 0.5 * vectors(300_000, DIM, 30))
    else:
        rig.load("breakers", records(300_000, general[-1], 30))
    set_time(rig, HOUR)
    time.sleep(5)

    def read_bytes():
        return int(Path(f"/proc/{node.process.pid}/io").read_text().split()[1])

    link, before = Link(node.port), read_bytes()
    rig.tablet("t", link.url, "breakers").sync()
    read, downloaded = read_bytes() - before, link.carried[DOWN]
    print(f"for a download of {downloaded / 1e6:.0f} MB the node read {read / 1e6:,.0f} MB")
    return read > 5 * downloaded


staged(main)
