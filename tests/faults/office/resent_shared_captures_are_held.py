"""After `restore --accept-loss`, captures that had been shared leave the region for good.

A region shares. After the backup a tablet uploads five captures, which another tablet finds. The
operator then sets the region to `hold`. The store is lost, the backup is restored, and the
operator repeats that setting before letting tablets in. The tablet sends the five again, and they
are now held: the cloud's search and every other tablet lose them, though nobody deleted them.

Right: resent writes "count as they did at first" (docs/protocol.md), so they are shared again.
CONTROL=1 repeats the setting only after the tablet has synced.
"""

import os

from bucket import node_on, staged, vectors


def main(rig, _):
    live, backup, photos = rig.dir / "live", rig.dir / "backup", vectors(5, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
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
    if os.environ.get("CONTROL"):
        writer.sync(30)
    rig.cli("region", "r", "--captures", "hold")
    writer.sync(30)
    reader.sync(30)
    assert len(node.feed("r")) == len(ids)
    found = ids & set(reader.ids(photos[0]))
    print(f"the other tablet finds {len(found)} of the {len(ids)} shared captures")
    return found != ids


staged(main)
