"""Plain searches of all regions take a node's memory without any bound while another node is
paused.

Two nodes write eight regions of 1,100 notes of 3.6 KB. One node is paused for a few seconds, and a
read-only key sends the other 1,500 searches at once to POST /v1/search, with k = 1,000 and no
`group_by`. A key may have 2,048 requests under way. Each search keeps the candidates of the node's
own regions while it waits for the other's, and no budget counts them. To spare the machine, the
script kills the node at 3 GB, as a memory cap would. The control sends the same searches to one
region.

Right: the node stays within docs/capacity.md, where replies and searches under way have 512 MiB. It
may make searches wait, or refuse them with 429.
"""

import http.client
import json
import os
import resource
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from bucket import staged
from rig import unit

REGIONS, RECORDS, SEARCHES, LIMIT_MB = 8, 1100, 1500, 3072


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
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(8192, most_files), most_files))
    is_control = bool(os.environ.get("CONTROL"))
    node, other = rig.node(), None if is_control else rig.node()
    random, payload = np.random.default_rng(1), {"note": "oil leak behind the door. " * 140}
    for region in range(REGIONS):
        vectors = unit(random.standard_normal((RECORDS, 8)))
        records = [{"id": str(at), "vector": v, "payload": payload} for at, v in enumerate(vectors)]
        node.change(f"r{region}", upsert=records)
    key = node.call("POST", "/v1/keys", {"role": "read_only", "name": "reports"})["key"]
    query = json.dumps({"vector": vectors[0].tolist(), "k": 1000}).encode()
    for _ in range(5):  # for the search replicas
        assert len(node.call("POST", "/v1/search", query, key)["hits"]) == 1000
        time.sleep(1)

    peak = [0]
    threading.Thread(target=watch, args=(node, peak), daemon=True).start()

    def search(_) -> int:
        link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=120)
        try:
            path = "/v1/regions/r0/search" if is_control else "/v1/search"
            link.request("POST", path, query, {"Authorization": f"Bearer {key}"})
            reply = link.getresponse()
            while reply.read(1 << 18):
                pass
            return reply.status
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            link.close()

    if other:
        other.pause()
        threading.Timer(5, other.pause, [False]).start()
    with ThreadPoolExecutor(SEARCHES) as pool:
        statuses = dict(Counter(pool.map(search, range(SEARCHES))))
    print(
        f"{SEARCHES} searches got {statuses}; the node reached {peak[0]} MB (it is killed at "
        f"{LIMIT_MB})"
    )
    return peak[0] >= LIMIT_MB or node.process.poll() is not None


staged(main)
