"""The call that meets a bad sector of the field index answers wrongly, and says `complete: true`.

A running tablet has used a filter once, so its shards have passed their checks. Then the disk
refuses one of their pages. (The files are cut short, which raises the same SIGBUS.) The next call
reads zeros in its place. A scan of leaves asks afterwards whether a page failed meanwhile, but a
filter doesn't, so that one search, count or list goes by the zeros.

Right: each answer is the same as before, or says `complete: false`, or the list fails.
"""

import os

import numpy as np
from bucket import staged
from rig import Refused, unit

COUNT, OLD = 20_000, {"year": {"lt": 1960}}
vectors = unit(np.random.default_rng(5).normal(size=(COUNT, 16)))


def search(tablet):
    answer = tablet.search(vectors[0], filter=OLD)
    return {hit["id"] for hit in answer["hits"]}, answer["complete"]


def count(tablet):
    answer = tablet.call("POST", "/v1/count", {"filter": OLD})
    return set(range(answer["count"])), answer["complete"]


def page(tablet):
    try:
        return {
            it["id"]
            for it in tablet.call("POST", "/v1/list", {"filter": OLD, "limit": 10_000})["records"]
        }, True
    except Refused as refusal:
        return set(), refusal.status == 0


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 16, "metric": "cosine"})
    for at in range(0, COUNT, 10_000):

        def payload(i):
            return {"serial": f"SN{i:06}", "year": 1950 + i % 70}

        node.change(
            "r",
            upsert=[
                {"id": str(i), "vector": vectors[i], "payload": payload(i)}
                for i in range(at, at + 10_000)
            ],
        )
    wrong = []
    for call in [search, count, page]:
        tablet = rig.tablet(call.__name__, node.url)
        tablet.sync()
        tablet.settle()
        right, _ = call(tablet)
        for file in (
            [] if os.environ.get("CONTROL") else rig.dir.glob(f"{call.__name__}/index/**/*.filters")
        ):
            os.truncate(file, min(4096, file.stat().st_size))
        got, is_complete = call(tablet)
        if is_complete and got != right:
            wrong.append(
                f"{call.__name__} gives {len(got)}, with {len(got & right)} of the right "
                f"{len(right)}"
            )
    print("as if complete: " + "; ".join(wrong) if wrong else "no complete answer is wrong")
    return bool(wrong)


staged(main)
