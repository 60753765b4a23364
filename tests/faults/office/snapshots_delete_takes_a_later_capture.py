"""After `restore --accept-loss`, a snapshot's delete takes captures that were made after it.

The store is put back to a snapshot, on which the back office deletes five ids. Only then does a
tablet capture under those keys. Its sync closes the cloud, which logs none of them. After the
restore they count as resends, so the deletes are repeated: they are confirmed, and are gone from
every search, with no write counted as overruled.

Right: captures that came after the delete stay. With CONTROL=1 they are made just after the
refused syncs.
"""

import os
import shutil
import time

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, snapshot, photos = rig.dir / "live", rig.dir / "snapshot", vectors(5, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def capture():
        return [tablet.add(photos[i : i + 1], key=f"{i}k")[0] for i in range(5)]

    tablet.sync(60)
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    tablet.add(vectors(1, seed=2), key="lost"), tablet.sync(60)
    node.kill()
    shutil.rmtree(live), shutil.rmtree(node.args[node.args.index("--cache") + 1])
    snapshot.rename(live)
    node.start()
    time.sleep(2)
    node.delete("r", [f"t/{i}k" for i in range(5)])
    ids = [] if os.environ.get("CONTROL") else capture()
    for _ in range(4):  # its poll may be refused before its upload has begun
        assert status_of(lambda: tablet.sync(5)) != 200
    ids = ids or capture()
    node.kill()
    rig.cli("restore", "--store", live, "--accept-loss")
    node.start()
    report = tablet.sync(60)
    assert report["pending"] == 0
    tablet.sync(60)
    hits = node.call("POST", "/v1/regions/r/search", {"vector": photos[0], "k": 10})["hits"]
    found = [len(set(ids) & set(it)) for it in (tablet.ids(photos[0]), [h["id"] for h in hits])]
    print(f"of 5, the tablet and the cloud find {found}; overruled: {report['overruled_writes']}")
    return found != [5, 5]


staged(main)
