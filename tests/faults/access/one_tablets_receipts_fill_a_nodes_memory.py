"""One tablet's token can take all of a node's memory, by asking for its own receipts.

The token uploads 1.5 million deletes of keys that never existed, in four uploads of under 4 MiB.
Each leaves a receipt. It then asks for its receipts 32 times at once, as a token may. The node
reads, decodes and encodes all of them for each request, and counts that against no budget and no
limit of jobs until the reply is whole. To spare the machine, the script kills the node at 3 GB, as
a memory cap would.

Right: the node stays within docs/capacity.md, where one device gets a tenth of 512 MiB for
downloads. It may refuse the deletes or the requests. It needs the system's libxxhash.
"""

import ctypes
import http.client
import os
import struct
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cbor2
from bucket import staged

UPLOADS, REQUESTS, LIMIT_MB = 4, 32, 3072


def sealed(form: int, kind: int, body: bytes) -> bytes:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    covered = b"CSYN" + struct.pack("<BBI", form, kind, len(body)) + body
    return covered + struct.pack("<Q", xxh3(covered, len(covered)))


def post(node, token: str, path: str, body: bytes) -> int:
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=100)
    try:
        headers = {"Authorization": f"Bearer {token}", "cellsync-paged": "1"}
        link.request("POST", f"/sync/v1/regions/r/{path}", body, headers)
        reply = link.getresponse()
        while reply.read(1 << 18):
            pass
        return reply.status
    except (OSError, http.client.HTTPException):
        return 0
    finally:
        link.close()


def upload_deletes(node, token: str) -> None:
    """Each upload deletes 384,000 keys that never existed. The control's all have one key."""
    stream, step = os.urandom(12), 0 if os.environ.get("CONTROL") else 1
    for start in range(1, UPLOADS * 384_000, 384_000):
        parts = [
            sealed(
                2, 20, cbor2.dumps([bytes(8), [], [], False, [], False, None, None, None, False])
            )
        ]
        for seq in range(start, start + 384_000, 64):
            writes = [
                it for n in range(64) for it in (f"{(seq + n) * step:x}", 1 if n else seq, None)
            ]
            parts.append(sealed(2, 21, cbor2.dumps([[stream, seq], 0, writes, []])))
        post(node, token, "upload", b"".join(parts))


def watch(server, peak: list[int]) -> None:
    process = server.process
    while process.poll() is None:
        try:
            status = Path(f"/proc/{process.pid}/status").read_text()
        except OSError:
            return
        if "RssAnon:" in status:
            peak[0] = max(peak[0], int(status.split("RssAnon:")[1].split()[0]) >> 10)
        if peak[0] >= LIMIT_MB:
            process.kill()
        time.sleep(0.02)


def varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def main(rig, _bucket) -> bool:
    node, peak = rig.node(), [0]
    threading.Thread(target=watch, args=(node, peak), daemon=True).start()
    node.change("r", upsert=[{"id": "a", "vector": [1, 0]}])
    token = rig.cli("enroll", "t", "--region", "r")
    upload_deletes(node, token)
    receipts = sealed(1, 7, b"\x06\x00" + varint(node.call("GET", "/v1/regions/r")["version"]))
    before = peak[0]
    with ThreadPoolExecutor(REQUESTS) as pool:
        statuses = Counter(
            pool.map(lambda _: post(node, token, "fetch?offset=0", receipts), range(REQUESTS))
        )
    print(
        f"{REQUESTS} requests for receipts got {dict(statuses)}; the node went from {before} MB "
        f"to {peak[0]} MB (it is killed at {LIMIT_MB})"
    )
    return peak[0] >= LIMIT_MB or node.process.poll() is not None


staged(main)
