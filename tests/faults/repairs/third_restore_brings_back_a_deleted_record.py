"""A backup is restored with `--lost-store`, and the new store takes an upsert of x. The old store
has served meanwhile, and x was deleted there, so the new store is restored once more to carry that
over. Later, last week's backup is restored with `--lost-store`, which loses the upsert as it
should.

The second restore left the delete out, so the deleted record is back, also on a tablet that has
applied the delete. No restore has accepted any loss.

Right: promise 3 holds across restores with `--lost-store`, or one of them stops. CONTROL=1 leaves
the upsert out.
"""

import shutil

from boots import PHOTO, close, found
from bucket import attempt, last_line, node_on, staged, vectors
from steps import CONTROL, move_to


def main(rig, _):
    live, second, third = (rig.dir / name for name in ("live", "second", "third"))
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    node.change("r", upsert=[{"id": "x", "vector": PHOTO, "payload": "deleted"}])
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, second), rig.cli("backup", "--store", live, third)
    rig.cli("restore", "--store", second, "--lost-store", live)

    node.change("r", delete=["x"]), tablet.sync(60)
    assert found(tablet) == {}

    def start_on(store):
        shutil.rmtree(node.log.with_suffix("")), move_to(node, store)

    close(node), start_on(second)
    CONTROL or node.change("r", upsert=[{"id": "x", "vector": PHOTO, "payload": "the upsert"}])
    close(node)
    for store, old in ((second, live), (third, second)):
        code, said = attempt(rig, "restore", "--store", store, "--lost-store", old)
        if code:
            return print(f"a restore stopped: {last_line(said)}")
    start_on(third), tablet.sync(60)
    print(f"the cloud finds {found(node, '/v1/regions/r/search')}, and the tablet {found(tablet)}")
    return found(tablet).get("x") == "deleted"


staged(main)
