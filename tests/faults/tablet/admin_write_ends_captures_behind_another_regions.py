"""A tablet with a backlog is lent from `home` to `lent`, captures there, and comes home again.

It uploads one region at a time, so its newest captures for `home` arrive before its older ones for
`lent`. Between two short syncs the back office then
- deletes `lent`, which has no tablet and no unacknowledged capture; or
- imports one unrelated row into `lent`, and rejects old captures that the tablet has corrected.

Either takes its time from `home`, and ends captures that the cloud has never seen.

Right: an admin write ends no capture that a tablet has yet to upload after a short sync. Captures
that come later make a deleted region exist again, and can be promoted.
"""

import os

from bucket import staged, vectors
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))
DIM, KEYS = 384, [f"photo{at}" for at in range(100)]


def short_syncs(tablet, until):
    for _ in range(300):
        if until():
            return
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 20_000, "timeout_s": 30}))
    raise RuntimeError("the short syncs get nowhere")


def add_photos(tablet, seed):
    photos = zip(KEYS, vectors(len(KEYS), DIM, seed), strict=True)
    records = [{"key": key, "vector": vector} for key, vector in photos]
    return tablet.call("POST", "/v1/add", {"records": records})["ids"]


def lose(rig, node, name):
    home, lent = f"home-{name}", f"lent-{name}"
    for region in (home, lent):
        node.call("PUT", f"/v1/regions/{region}", {"captures": "hold"})
    tablet = rig.tablet(name, node.url, lent)

    def move(region):
        node.call("PUT", f"/v1/devices/{name}", {"regions": [region]})
        short_syncs(tablet, lambda: tablet.status()["regions"] == [region])

    def cursor():
        return node.call("GET", f"/v1/regions/{lent}/captures?skip=1000000")["next"]

    old = add_photos(tablet, 1) if name == "rejection" else []
    tablet.sync()
    tablet.restart()
    move(home)
    tablet.add(vectors(100, DIM, 2))
    move(lent)
    tablet.call("POST", "/v1/delete", {"ids": old})
    ids = add_photos(tablet, 3)
    move(home)
    newest = [] if CONTROL else tablet.add(vectors(100, DIM, 4))
    assert len(node.feed(home)) < 100, "the backlog is gone too soon"
    short_syncs(tablet, lambda: len(node.feed(home)) == 100 + len(newest))
    arrived = {id_ for id_, _ in node.feed(lent)[len(old) :]}
    unseen = [id_ for id_ in ids if id_ not in arrived]
    assert unseen, "the backlog is gone too soon"

    if name == "deletion":
        node.call("POST", f"/v1/regions/{lent}/captures/ack", {"cursor": cursor()})
        node.call("DELETE", f"/v1/regions/{lent}")
    else:
        rig.load(lent, vectors(1, DIM, 5))
        node.delete(lent, unseen)
    status = tablet.sync()
    assert set(unseen) <= {id_ for id_, _ in node.feed(lent)}
    done = node.call("POST", f"/v1/regions/{lent}/promote", {"ids": unseen, "cursor": cursor()})
    move(lent)
    tablet.sync()
    found = {row["id"] for row in tablet.call("POST", "/v1/list", {"limit": 1000})["records"]}
    gone = set(unseen) - found
    print(
        f"{name}: of {len(unseen)} captures that came later, {len(done['skipped'])} can't be "
        f"promoted and {len(gone)} have left their tablet; its sync counted "
        f"{status['overruled_writes']} as overruled"
    )
    return bool(done["skipped"] or gone)


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": DIM, "captures": "hold"})
    return any([lose(rig, node, "deletion"), lose(rig, node, "rejection")])


staged(main)
