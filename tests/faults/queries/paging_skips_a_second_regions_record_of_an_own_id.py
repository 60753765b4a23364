"""A tablet's pages leave out a record, if another of its regions has a record with the same id
under the tablet's name.

A tablet has the regions north and archive, and captures t/photo. The back office files a record of
that id in the archive, with another payload and vector. One search with a large k has both, and
count says so too. Paging through the same search shows only the nearer, because a cursor knows an
own id without its region.

Right: the pages together have every record once. CONTROL=1 does the same with another tablet's id.
"""

import os
import sys

import numpy as np
from rig import Rig, unit


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()

    def vector(*count):
        return unit(rng.normal(size=(*count, 16)))

    for region in ("north", "archive"):
        node.call("PUT", f"/v1/regions/{region}", {"captures": "share"})
        node.upsert(region, [f"{region}{n}" for n in range(20)], vector(20))
    token = rig.cli("enroll", "t", "--region", "north", "--region", "archive")
    tablet, photo = rig.tablet_on("t", node.url, token, ["--manual-sync"]), vector()
    camera = rig.tablet("u", node.url, "north") if os.environ.get("CONTROL") else tablet
    [id_] = camera.add(photo[None], key="photo", payload={"state": "new"})
    camera.sync()
    node.change("archive", upsert=[{"id": id_, "vector": -photo, "payload": {"state": "filed"}}])
    tablet.sync()

    def name(hit):
        return f"{hit['id']} in {hit['region']}"

    at_once, paged, after = [name(hit) for hit in tablet.search(photo, 100)["hits"]], [], None
    assert len(at_once) == 42 == tablet.call("POST", "/v1/count", {})["count"]
    for _ in range(10):
        page = tablet.search(photo, 10, after=after)
        paged, after = paged + [name(hit) for hit in page["hits"]], page["next"]
    print(
        f"one search has 42 hits, and the pages have {len(paged)}, without "
        f"{set(at_once) - set(paged) or 'a gap'}"
    )
    return sorted(paged) != sorted(at_once)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
