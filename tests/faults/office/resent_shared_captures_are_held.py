"""After `restore --accept-loss`, captures that had been shared are resent to a region that holds.

A region shares. After the backup a tablet uploads five captures, which another tablet finds. The
operator then sets the region to `hold`. The store is lost, the backup is restored, and the
operator repeats that setting before letting tablets in. The tablet sends the five again.

Right: a tablet's word shares nothing. All five are held in the feed, and a promotion shares them.
"""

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
