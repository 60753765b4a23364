"""Three tablets are moved with no order to drop first in force, and each is empty after a short
sync.

- `thrice` is moved from r to b and c, and gets only b. While it is offline it is moved to b, and
then to big. - `token` gets a new token with another region, and keeps its folder. - `cancelled`
never hears of a move with `drop_first`, which is taken back. Then it is moved without.

Right: a reassigned tablet searches its old regions until the new are complete.
"""

import os
import zlib

import numpy as np
from bucket import staged
from rig import status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))


def vec(tag):
    return unit(np.random.default_rng(zlib.crc32(str(tag).encode())).normal(size=8))


def cloud(rig, **modes):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    for region, mode in modes.items():
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.change(region, upsert=[{"id": f"{region}{i}", "vector": vec(i)} for i in range(20)])
    return node


def short_sync(tablet):
    return status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10240, "timeout_s": 30}))


def main(rig, _):
    node = cloud(rig, r="share", b="share", c="share", big="share")
    for region in ("c", "big"):
        node.upsert(
            region, [f"x{at}" for at in range(5000)], np.array([vec(at) for at in range(5000)])
        )
    tablets = {name: rig.tablet(name, node.url) for name in ("thrice", "token", "cancelled")}
    for tablet in tablets.values():
        tablet.sync()

    def move(name, *regions, **more):
        node.call("PUT", f"/v1/devices/{name}", {"regions": regions, **more})

    move("thrice", "b", "c")
    while "b" not in tablets["thrice"].status()["versions"]:
        assert short_sync(tablets["thrice"]) == 504
    for _ in range(2):
        assert short_sync(tablets["thrice"]) == 504
    if not CONTROL:
        move("thrice", "b")
        again = {"devices": [{"name": "token", "regions": ["big"], "replace": True}]}
        tablets["token"].env["CELLSYNC_TOKEN"] = node.call("POST", "/v1/devices", again)["tokens"][
            0
        ]
        tablets["token"].restart()
        move("cancelled", "b", drop_first=True)
        move("cancelled", "r")
    hits = {}
    for name, tablet in tablets.items():
        move(name, "big", drop_first=False)
        assert short_sync(tablet) == short_sync(tablet) == 504
        hits[name] = sorted({"r1", "b1"} & set(tablet.ids(vec(1))))
    print(f"of their old regions' records they find {hits}")
    return not all(hits.values())


staged(main)
