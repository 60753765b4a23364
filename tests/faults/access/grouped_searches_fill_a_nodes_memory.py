"""A read-only key's grouped searches of all regions take a node's memory without any bound.

A region has 4,800 records, four for each asset, and each lists its asset's 500 part numbers. One
read-only key sends 200 searches at once to POST /v1/search, with k = 1,000 and that list as
`group_by`. Each is 200 bytes long, and a key may have 2,048 requests under way. Such a search takes
two rounds, and queues anew for the second, holding about 80 MB that no budget counts. So all 200
hold theirs together. To spare the machine, the script kills the node at 3 GB, as a memory cap
would.

Right: the node stays within docs/capacity.md, where replies and searches under way have 512 MiB. It
may make searches wait, or refuse them with 429.
"""

import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from bucket import staged
from rig import status_of, unit

ASSETS, PHOTOS, PARTS, SEARCHES, LIMIT_MB = 1200, 4, 500, 200, 3072


def watch(node, peak: list[int]) -> None:
    while node.process.poll() is None:
        try:
            status = Path(f"/proc/{node.process.pid}/status").read_text()
        except OSError:
            return
        if "RssAnon:" in status:
            peak[0] = max(peak[0], int(status.split("RssAnon:")[1].split()[0]) >> 10)
        if peak[0] >= LIMIT_MB:
            node.process.kill()
        time.sleep(0.02)


def main(rig, _bucket) -> bool:
    node = rig.node()
    vectors = unit(np.random.default_rng(1).standard_normal((ASSETS, 8)))
    records = [
        {
            "id": f"{asset}-{photo}",
            "vector": vectors[asset] + np.float32(photo / 1000),
            "payload": {"parts": list(range(asset * PARTS, (asset + 1) * PARTS))},
        }
        for asset in range(ASSETS)
        for photo in range(PHOTOS)
    ]
    for at in range(0, len(records), 400):
        node.change("r", upsert=records[at : at + 400])
    key = node.call("POST", "/v1/keys", {"role": "read_only", "name": "reports"})["key"]
    query = {"vector": vectors[0], "k": 1000}
    assert len(node.call("POST", "/v1/search", query, key)["hits"]) == 1000
    time.sleep(5)  # for the search replica
    if not os.environ.get("CONTROL"):
        query["group_by"] = "parts"

    peak = [0]
    threading.Thread(target=watch, args=(node, peak), daemon=True).start()

    def search(_) -> int:
        return status_of(lambda: node.call("POST", "/v1/search", query, key, timeout=140))

    with ThreadPoolExecutor(SEARCHES) as pool:
        statuses = dict(Counter(pool.map(search, range(SEARCHES))))
    print(
        f"{SEARCHES} searches got {statuses}; the node reached {peak[0]} MB (it is killed at "
        f"{LIMIT_MB})"
    )
    return peak[0] >= LIMIT_MB or node.process.poll() is not None


staged(main)
