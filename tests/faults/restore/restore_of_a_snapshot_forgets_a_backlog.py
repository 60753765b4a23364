"""A tablet corrects 100 held captures, and a short sync uploads the deletes but few of the adds.

The store then goes back to a snapshot, which takes one unrelated write before its restore with
`--lost-store`. That restore logs the tablet's deletes anew, but not that older adds are awaited. So
when the back office rejects the old captures, it ends the corrections, which it has never seen.

Right: an admin write ends no capture that a tablet has yet to upload, also after such a restore.
"""

import os
import shutil

from bucket import staged, vectors
from rig import status_of

KEYS = [f"photo{at}" for at in range(100)]


def add_photos(tablet, keys, seed):
    photos = zip(keys, vectors(len(keys), 384, seed), strict=True)
    records = [{"key": key, "vector": vector} for key, vector in photos]
    return tablet.call("POST", "/v1/add", {"records": records})["ids"]


def main(rig, _):
    node, live, snapshot = rig.node(), rig.dir / "store", rig.dir / "snapshot"
    node.call("PUT", "/v1/collection", {"dim": 384, "captures": "hold"})
    tablet = rig.tablet("t", node.url)
    ids = add_photos(tablet, KEYS, 1)
    tablet.sync()
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()

    for at, key in enumerate(KEYS):
        tablet.call("POST", "/v1/delete", {"ids": [ids[at]]})
        add_photos(tablet, [key], at + 2)
    while tablet.status()["pending"] > len(ids):
        assert status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 20_000})) == 504

    node.kill()
    shutil.rmtree(node.args[node.args.index("--cache") + 1])
    node.args[node.args.index(str(live))] = str(snapshot)
    node.start()
    if not os.environ.get("CONTROL"):
        node.delete("r", ["unrelated"])
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()

    unseen = sorted(set(ids) - {id_ for id_, _ in node.feed("r")[len(ids) :]})
    assert unseen, "the backlog is gone too soon"
    node.delete("r", unseen)
    status = tablet.sync()
    cursor = node.call("GET", "/v1/regions/r/captures?skip=1000000")["next"]
    done = node.call("POST", "/v1/regions/r/promote", {"ids": unseen, "cursor": cursor})
    print(
        f"of {len(unseen)} corrections that came later, {len(done['skipped'])} can't be promoted; "
        f"the tablet has {status['count']} of its {len(ids)} captures"
    )
    return bool(done["skipped"]) or status["count"] != len(ids)


staged(main)
