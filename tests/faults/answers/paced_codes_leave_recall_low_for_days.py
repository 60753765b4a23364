"""A region of 3,300 pages of 4 KB has ten directions that are 150 times weaker than the rest. Some
test rows in its first import hide that. They are deleted, and a second import doubles the region.

Release 0.5.0 gave every record its finer code in that version. Now the first import's records wait
for their slices, and while any are left, their errors crowd out the true hits of all the others.
Even a tablet that is enrolled afterwards gets the coarse codes.

Right: recall@10 is at least 0.95 after a sync. With CONTROL=1 the pages are short.
"""

import json

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, recall, synced

DIM, STRAYS, FIRST, RECORDS = 64, 700, 3300, 8200


def main(rig, _):
    random, file = np.random.default_rng(1), rig.dir / "rows.jsonl"
    turn = np.linalg.qr(random.normal(size=(DIM, DIM)))[0]
    base = random.normal(size=(RECORDS, DIM)) * np.where(np.arange(DIM) < 10, 1 / 150, 1) @ turn
    queries, ids = random.normal(size=(200, 10)) @ turn[:10], [str(it) for it in range(RECORDS)]
    strays = {f"test-{n}": random.normal(size=DIM) for n in range(STRAYS)}
    node, page = cloud(rig, DIM, "dot"), "x" * (10 if CONTROL else 4000)

    def load(rows):
        records = ({"id": id, "vector": it.tolist(), "payload": page} for id, it in rows)
        file.write_text("".join(json.dumps(it) + "\n" for it in records))
        rig.cli("import", "--region", "r", file)

    rows = list(zip(ids, base, strict=True))
    load([*rows[:FIRST], *strays.items()]), node.delete("r", list(strays)), load(rows[FIRST:])
    found = recall(synced(rig, node), "dot", base, ids, queries)
    print(f"recall is {found:.3f}, and the status says", node.call("GET", "/v1/status")["warnings"])
    return found < 0.95


staged(main)
