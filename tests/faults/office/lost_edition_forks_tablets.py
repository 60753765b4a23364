"""The store loses a region's newest edition. Every write is still in the log, yet tablets that had
that version stop for good.

The node publishes the log again together with the next write, so the tablets' version no longer
exists. They get `Forked`, and go on returning records that have been deleted. The cloud stays open,
and `verify` calls the store sound.

Right: editions follow from the log, so tablets catch up by a comparison. Failing that, `verify`
names the loss.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store, base = rig.dir / "live", vectors(200)
    node = node_on(rig, store)
    node.upsert("r", [f"a{i}" for i in range(200)], base)
    tablet = rig.tablet("t", node.url)
    for number in range(3):
        node.upsert("r", [f"b{number}"], vectors(1, seed=number + 1))
        tablet.sync()
    node.kill()
    if not os.environ.get("CONTROL"):
        max((store / "published/r/editions/slots").iterdir()).unlink()
    node.start()
    node.delete("r", ["a0"])
    syncs = [status_of(lambda: tablet.sync(10)) for _ in range(2)]
    node.restart(), tablet.restart()
    syncs.append(status_of(lambda: tablet.sync(10)))
    is_found = "a0" in tablet.ids(base[0])
    code, said = attempt(rig, "verify", "--store", store)
    print(
        f"syncs answer {syncs}; the deleted record is found: {is_found}; verify exits {code}: "
        f"{last_line(said)}"
    )
    return is_found and code == 0


staged(main)
