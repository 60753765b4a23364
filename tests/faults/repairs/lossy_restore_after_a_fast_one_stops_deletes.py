"""A restore runs under a calendar that is an hour fast, and a tablet syncs. The store is then lost,
and an earlier backup is restored with `--accept-loss`. That lands below the tablet's version, so
the tablet gets no more deletes until the operator restores again with `--above`. Needs faketime.

Right: the tablet gets a later delete. CONTROL=1 gives the first restore a right calendar.
"""

import shutil

from boots import close, faketime_library, found
from bucket import attempt, node_on, staged, vectors
from rig import Refused
from steps import CONTROL, move_to


def main(rig, _):
    live, first, second = (rig.dir / name for name in ("live", "first", "second"))
    node = node_on(rig, live)
    node.upsert("r", ["a", "x"], vectors(2))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, first), shutil.copytree(first, second)

    def restore(store, *flags, **env):
        close(node), shutil.rmtree(node.log.with_suffix(""))
        code, said = attempt(rig, "restore", "--store", store, *flags, **env)
        assert code == 0, said
        move_to(node, store)

    calendar = {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME": "+0" if CONTROL else "+1h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    restore(first, "--lost-store", live, **calendar), tablet.sync(60)
    assert "x" in found(tablet)
    restore(second, "--accept-loss"), node.delete("r", ["x"])
    try:
        tablet.sync(60)
    except Refused as refusal:
        print(refusal)
    return "x" in found(tablet)


staged(main)
