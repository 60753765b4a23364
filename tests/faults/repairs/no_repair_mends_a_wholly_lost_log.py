"""The store loses every object of the control log, or all of one region's log and its editions. A
fresh backup has them all, but `verify --repair-from` puts none back.

Right: the repair passes, and the region has its records and its feed. CONTROL=1 loses only the
region's log, and keeps its editions.
"""

import shutil

from boots import close, found
from bucket import attempt, last_line, node_on, staged, vectors
from steps import CONTROL


def main(rig, _):
    store, backup = rig.dir / "live", rig.dir / "backup"
    node = node_on(rig, store)
    for at in range(3):
        node.upsert("r", [f"x{at}"], vectors(1, seed=at))
    tablet = rig.tablet("t", node.url)
    tablet.add(vectors(3)), tablet.sync()
    before = found(node, "/v1/regions/r/search"), node.feed("r")
    close(node), rig.cli("backup", "--store", store, backup)

    for lost in [["regions/r"]] if CONTROL else [["regions/r", "published/r"], ["control"]]:
        for folder in lost:
            shutil.rmtree(store / folder)
        code, said = attempt(rig, "verify", "--store", store, "--repair-from", backup)
        print(f"without {lost}, the repair exits with {code}: {last_line(said)}")
        if code != 0:
            return True
    node.start()
    return (found(node, "/v1/regions/r/search"), node.feed("r")) != before


staged(main)
