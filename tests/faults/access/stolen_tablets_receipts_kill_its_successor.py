"""A stolen tablet's deletes make its replacement run out of memory at every sync.

The stolen token uploads 7.7 million deletes of keys that never existed, in 20 uploads of under 4
MiB. Each leaves a receipt under the tablet's name. The operator revokes it, and enrols a new tablet
under that name. Its region has one record, but its first sync must take all those receipts, 190 MB
in one message, and holds them in memory several times over. The script kills it at 1 GB, in which
the manual has a full tablet run. It goes the same way after a restart. Twice the deletes would pass
a tablet's 2 GB.

Right: the replacement syncs within that memory. The cloud may refuse the deletes. It needs the
system's libxxhash.
"""

import ctypes
import http.client
import os
import struct
import threading
import time
from pathlib import Path

import cbor2
from bucket import staged
from rig import status_of

UPLOADS, LIMIT_MB = 20, 1024


def sealed(form: int, kind: int, body: bytes) -> bytes:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    covered = b"CSYN" + struct.pack("<BBI", form, kind, len(body)) + body
    return covered + struct.pack("<Q", xxh3(covered, len(covered)))


def post(node, token: str, path: str, body: bytes) -> int:
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=100)
    try:
        link.request(
            "POST", f"/sync/v1/regions/r/{path}", body, {"Authorization": f"Bearer {token}"}
        )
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


def main(rig, _bucket) -> bool:
    node = rig.node()
    node.change("r", upsert=[{"id": "a", "vector": [1, 0]}])
    upload_deletes(node, rig.cli("enroll", "t", "--region", "r"))
    rig.cli("revoke", "t", "--wipe")
    node.call("GET", "/v1/regions/r", timeout=300)
    successor, tries = rig.tablet("t", node.url), []
    for _ in range(2):
        peak = [0]
        threading.Thread(target=watch, args=(successor, peak), daemon=True).start()
        tries.append((status_of(lambda: successor.sync(60)), peak[0]))
        successor.restart()
    print(f"the replacement's two syncs gave (status, MB) {tries}; it is killed at {LIMIT_MB}")
    return any(status != 200 or peak >= LIMIT_MB for status, peak in tries)


staged(main)
