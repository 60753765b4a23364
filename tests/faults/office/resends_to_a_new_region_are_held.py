"""Shared captures are resent to a region that holds, and that had no write in the backup.

It is resent_shared_captures_are_held.py for a region that only tablets fill.

Right: all of them are held in the feed, and a promotion shares them.
"""

from bucket import node_on, staged, vectors


def main(rig, _):
    live, backup, photos = rig.dir / "live", rig.dir / "backup", vectors(5, seed=1)
    node = node_on(rig, live)
    node.upsert("other", ["a"], vectors(1))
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
    assert sorted(id for id, *_ in node.feed("r")) == sorted(ids)
    unreviewed = ids & set(reader.ids(photos[0]))
    rig.cli("promote", "--region", "r", *sorted(ids))
    reader.sync(30)
    found = ids & set(reader.ids(photos[0]))
    print(f"the other tablet finds {len(unreviewed)} captures, and {len(found)} once promoted")
    return bool(unreviewed) or found != ids


staged(main)
