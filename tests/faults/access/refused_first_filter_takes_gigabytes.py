"""Refusing one `first` filter that is far past its limits takes a node 85 times the request's
length.

A reassignment names 5 million assets in `first`, as {"$or": [{"a": 1}, ...]}. That is 40 MB, of the
128 MiB that a JSON request may have, while `first` may have 8 KiB and 64 tests. To word its
refusal, the node parses the whole filter into a tree, which takes over 3 GB. At 128 MiB it takes 11
GB. To spare the machine, the script kills the node at 2 GB, as a memory cap would.

Right: a quick 4xx, within docs/capacity.md, where such a body counts as four times its length.
"""

import os
import threading
import time
from pathlib import Path

from bucket import staged
from rig import status_of

TESTS, LIMIT_MB = 100 if os.environ.get("CONTROL") else 5_000_000, 2048


def watch(node, peak: list[int]) -> None:
    while node.process.poll() is None:
        try:
            status = Path(f"/proc/{node.process.pid}/status").read_text()
        except OSError:
            return
        if "VmHWM:" in status:
            peak[0] = int(status.split("VmHWM:")[1].split()[0]) >> 10
        if peak[0] >= LIMIT_MB:
            node.process.kill()
        time.sleep(0.01)


def main(rig, _bucket) -> bool:
    node, peak = rig.node(), [0]
    node.change("r", upsert=[{"id": "a", "vector": [1, 0]}])
    rig.cli("enroll", "t", "--region", "r")
    threading.Thread(target=watch, args=(node, peak), daemon=True).start()
    body = b'{"regions":["r"],"first":{"$or":[' + b",".join([b'{"a":1}'] * TESTS) + b"]}}"
    status = status_of(lambda: node.call("PUT", "/v1/devices/t", body))
    time.sleep(0.2)
    print(
        f"a request of {len(body)} bytes got {status}; the node reached {peak[0]} MB (it is killed "
        f"at {LIMIT_MB})"
    )
    return peak[0] >= LIMIT_MB or node.process.poll() is not None or status == 200


staged(main)
