"""After `restore --lost-store`, a restored tablet whose calendar is behind loses its new writes to
its old ones.

A tablet is backed up. It then adds the captures `gone` and `fixed`, and syncs. The cloud is backed
up and restored with its lost store, so it loses nothing. The tablet's backup is put back, with a
calendar that is a year behind. Before it syncs, its app deletes `gone`, and corrects `fixed` by a
delete and an add, and is restarted. The sync succeeds, but the cloud and the tablet then return the
deleted `gone` and the old `fixed`. The correction is in no search.

Right: a restored tablet's new writes beat its older ones, whatever its calendar. They do with
CONTROL=1, which leaves out the cloud's restore. Needs faketime.
"""

import os
import shutil
from pathlib import Path

from bucket import staged, vectors


def main(rig, _):
    node, tablet = rig.pair(vectors(50))
    folder, old, store, backup = (rig.dir / name for name in ("t", "t.old", "store", "backup"))
    query = vectors(1, seed=1)[0]

    def add(key, note):
        tablet.call(
            "POST",
            "/v1/add",
            {"records": [{"key": key, "vector": query, "payload": {"note": note}}]},
        )

    def captures(server, path):
        hits = server.call("POST", path, {"vector": query, "k": 100})["hits"]
        return {hit["id"]: hit["payload"]["note"] for hit in hits if hit["id"].startswith("t/")}

    tablet.kill()
    shutil.copytree(folder, old)
    tablet.start()
    add("gone", "old"), add("fixed", "old")
    tablet.sync()
    tablet.kill()
    if not os.environ.get("CONTROL"):
        rig.cli("backup", "--store", store, backup)
        node.kill()
        rig.cli("restore", "--store", backup, "--lost-store", store)
        node.args[node.args.index(str(store))] = str(backup)
        node.start()
    shutil.rmtree(folder)
    shutil.copytree(old, folder)
    library = str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
    tablet.env |= {"LD_PRELOAD": library, "FAKETIME": "-365d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    tablet.start()
    tablet.call("POST", "/v1/delete", {"ids": ["t/gone", "t/fixed"]})
    add("fixed", "new")
    tablet.restart()
    assert captures(tablet, "/v1/search") == {"t/fixed": "new"}
    status = tablet.sync()
    here, there = captures(tablet, "/v1/search"), captures(node, "/v1/regions/r/search")
    print(
        f"after the sync the tablet has {here}, the cloud {there}, and overruled_writes is "
        f"{status['overruled_writes']}"
    )
    return not here == there == {"t/fixed": "new"}


staged(main)
