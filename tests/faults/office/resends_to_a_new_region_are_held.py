"""Shared captures are still held when they are resent, if the backup's region had no write yet.

It is resent_shared_captures_are_held.py for a region that only tablets fill. Its first setting
counts as no change from sharing, so the cloud doesn't believe the tablet.

Right: "If you now set a region to `hold`, captures that tablets say were shared are still shared"
(docs/operations.md). CONTROL=1 gives the region a record before the backup.
"""

import os

from bucket import node_on, staged, vectors


def main(rig, _):
    live, backup, photos = rig.dir / "live", rig.dir / "backup", vectors(5, seed=1)
    node = node_on(rig, live)
    node.upsert("r" if os.environ.get("CONTROL") else "other", ["a"], vectors(1))
    writer, reader = rig.tablet("t", node.url), rig.tablet("u", node.url)
    rig.cli("backup", "--store", live, backup)
    ids = set(writer.add(photos))
    writer.sync(30)
    reader.sync(30)
    assert ids <= set(reader.ids(photos[0]))
    rig.cli("region", "r", "--captures", "hold")

    node.kill()
    rig.cli("restore", "--store", backup, "--accept-loss")
    node.args[node.args.index(str(live))] = str(backup)
    node.start()
    rig.cli("region", "r", "--captures", "hold")
    writer.sync(30)
    reader.sync(30)
    assert len(node.feed("r")) == len(ids)
    found = ids & set(reader.ids(photos[0]))
    print(f"the other tablet finds {len(found)} of the {len(ids)} shared captures")
    return found != ids


staged(main)
