"""A cursor is refused after 4,000 hits, and 34,000 hits and group values together.

docs/queries.md: it "is refused once its pages have shown over 10,000 hits, or over 40,000 hits and
group values together". The 1,000 nearest records each list 30 parts, and the other 5,000 none.
Paging with group_by, the cursor turns the first page's values into 7,750 "hits", and then adds the
later pages' hits to that figure.

Right: all 6,000 records come, with 36,000 hits and values together. CONTROL=1 gives the lists to
the 1,000 farthest records.
"""

import os
import sys

import numpy as np
from rig import Refused, Rig, unit


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    query, side = unit(rng.normal(size=16)), -1 if os.environ.get("CONTROL") else 1

    def payload(n):
        return {"parts": list(range(30 * n, 30 * n + 30)) if n < 1000 else []}

    def vector(n):
        return unit((side if n < 1000 else -side) * query + 0.1 * rng.normal(size=16))

    for at in range(0, 6000, 1000):
        node.change(
            "r",
            upsert=[
                {"id": str(n), "vector": vector(n), "payload": payload(n)}
                for n in range(at, at + 1000)
            ],
        )
    tablet, hits, after = rig.tablet("t", node.url), [], None
    tablet.sync()
    try:
        for _ in range(7):
            page = tablet.search(query, 1000, group_by="parts", after=after)
            hits, after = hits + page["hits"], page["next"]
        end = "the last page"
    except Refused as refusal:
        end = refusal
    values = sum(len(hit["payload"]["parts"]) for hit in hits)
    print(f"after {len(hits)} hits, and {len(hits) + values} with their values, came: {end}")
    return len(hits) != 6000


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
