"""Two folders write an id through a node of 0.4.0, which is then upgraded. Later syncs once didn't
ask for the conflict, until another write or a restart.

Right: "If its sync is cut, or a node is older, a later sync asks" (docs/reviewing.md).
"""

from boots import add, close
from bucket import staged, vectors
from frozen import old_node
from rig import binary


def main(rig, _):
    node = old_node(rig, "0.4.0")
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost, spare = (rig.tablet_on(it, node.url, token, ["--manual-sync"]) for it in ("t", "spare"))
    lost.sync(30), spare.sync(30)
    add(lost, "k", "old"), add(spare, "k", "new"), spare.sync(30), lost.sync(30)
    close(node)
    node.args[0] = binary()
    node.start()

    def listed(after):
        lost.sync(30), lost.sync(30)
        print(after, conflicts := node.call("GET", "/v1/regions/r/conflicts")["conflicts"])
        return conflicts

    at_once = listed("after two syncs:")
    add(lost, "other", "note"), listed("after another write:")
    lost.restart(), listed("after a restart:")
    return not at_once


staged(main)
