"""After `restore --accept-loss`, a delete in a region that got its first write after the backup is
refused with 404.

The manual says to repeat deletes before tablets are let in. The restore has just logged that it
restored this region, but the delete gets "there is no region". The tablet then sends the capture
again, and returns the record whose delete it had applied. Making the region by hand first would
have helped, but nothing says so.

Right: the delete is taken, since a tablet is assigned to the region. Or the refusal says what to
do.
"""

import os

from bucket import node_on, staged, vectors
from rig import Refused


def main(rig, _):
    live, new, photo = rig.dir / "live", rig.dir / "live-2", vectors(1, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url, "later")
    rig.cli("backup", "--store", live, new)
    ids = tablet.add(photo)
    tablet.sync(), node.delete("later", ids), tablet.sync()
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    if os.environ.get("CONTROL"):
        rig.cli("region", "later", "--captures", "share")
    try:
        answer = node.delete("later", ids) or "200"
    except Refused as refusal:
        answer = str(refusal)
    tablet.sync()
    is_back = ids[0] in tablet.ids(photo[0])
    print(f"the repeated delete answers {answer}; the capture is back: {is_back}")
    return is_back and "restore" not in answer


staged(main)
