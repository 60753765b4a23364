"""After `restore --accept-loss`, captures that were only ever held are shared in a holding region.

A region holds five captures, but the upload's reply is lost. The tablet next syncs while the region
shares, and so notes them as shared, though its receipts say that they are held. The region is set
to hold again. After the restore the operator repeats that setting before letting tablets in. The
tablet says that the five were shared, and they reach every tablet unreviewed.

Right: resent writes "count as they did at first" (docs/protocol.md), so they stay held.
CONTROL=1 loses no reply.
"""

import os
import threading
import time

from bucket import node_on, staged, vectors
from link import Link
from rig import status_of


def main(rig, bucket):
    live, backup, photos = "s3://b/live", rig.dir / "backup", vectors(5, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    link, is_logged = Link(node.port), threading.Event()
    writer, reader = rig.tablet("t", link.url), rig.tablet("u", node.url)
    writer.add(vectors(1, seed=2))
    writer.sync(30)
    rig.cli("backup", "--store", live, backup)
    rig.cli("region", "r", "--captures", "hold")

    def cut_at_commit(call):
        if call.method == "PUT" and "/regions/r/slots/" in call.name:
            link.online = bool(os.environ.get("CONTROL"))
            is_logged.set()

    def shared():
        reader.sync(30)
        return ids & set(reader.ids(photos[0]))

    ids = set(writer.add(photos))
    bucket.hook = cut_at_commit
    while not is_logged.is_set():
        status_of(lambda: writer.sync(2))
    while len(node.feed("r")) <= len(ids):
        time.sleep(0.1)
    bucket.hook = lambda _: None
    rig.cli("region", "r", "--captures", "share")
    link.online = True
    writer.sync(60)
    rig.cli("region", "r", "--captures", "hold")
    assert not shared()

    node.kill()
    rig.cli("restore", "--store", backup, "--accept-loss")
    node.args[node.args.index(live)] = str(backup)
    node.start()
    rig.cli("region", "r", "--captures", "hold")
    writer.sync(30)
    assert len(node.feed("r")) == len(ids) + 1
    found = shared()
    print(f"the other tablet finds {len(found)} of the {len(ids)} held captures")
    return bool(found)


staged(main)
