"""`cellsync delete --filter` lists the drafts, and waits for a person to type "yes". Meanwhile a
tablet corrects one of them to `final` and syncs, and the office patches another to `final`. Both
are confirmed.

The command then deletes both, though neither matches. Nothing is counted or listed, and the version
that it names for undoing it is from before the patch.

Right: a record that no longer matches stays, or the command fails and deletes nothing.
With CONTROL=1 both writes come before the command.
"""

import os
import pty
import subprocess

from boots import PHOTO, add, delete, found
from bucket import staged
from rig import binary
from steps import CONTROL

DRAFT, FINAL = {"state": "draft"}, {"state": "final"}


def main(rig, _):
    node = rig.node()
    node.change(
        "r", upsert=[{"id": id, "vector": PHOTO, "payload": DRAFT} for id in ("page", "stale")]
    )
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", DRAFT), tablet.sync(60)

    def correct():
        delete(tablet, "k"), add(tablet, "k", FINAL), tablet.sync(60)
        node.change("r", patch=[{"id": "page", "payload": FINAL}])

    CONTROL and correct()
    keys, terminal = pty.openpty()
    args = [binary(), "delete", "--region", "r", "--filter", '{"state": "draft"}']
    command = subprocess.Popen(args, env=rig.env, stdin=terminal, stderr=subprocess.PIPE, text=True)
    assert any("yes" in line for line in iter(command.stderr.readline, "")), "it asks nothing"
    CONTROL or correct()
    os.write(keys, b"yes\nyes\n"), command.communicate(timeout=60), tablet.sync(60)

    finals = [id for id, payload in found(node, "/v1/regions/r/search").items() if payload == FINAL]
    status = tablet.status()
    print(
        f"{len(finals)} of 2 final records are left; the tablet has {status['overruled_writes']} "
        f"overruled writes and {len(status['conflicts'])} conflicts"
    )
    return len(finals) < 2


staged(main)
