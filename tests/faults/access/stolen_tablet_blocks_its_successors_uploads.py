"""A stolen tablet can keep its replacement from uploading for hours, though its token is revoked.

An upload may name 256 streams, and a stream normally stands for one open of the app. The stolen
token sends about 260 uploads of 4 KB, which takes seconds, and so passes the 65,536 opens after
which a node paces a device. Its last eight come together, so the node sets a pause of 5 s for each
of up to 2,048 streams: nearly three hours. The pause belongs to the tablet's name. After `revoke
--wipe` and a new enrolment, the replacement's first three captures get 429, "opened over 65536
times", until it is over.

Right: a new token's first captures go up. The node may refuse or slow the stolen token's uploads.
It needs the system's libxxhash.
"""

import ctypes
import http.client
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import cbor2
import numpy as np
from bucket import staged
from rig import status_of, unit

UPLOADS, PATIENCE_S = 10 if os.environ.get("CONTROL") else 255, 60


def sealed(kind: int, value: list) -> bytes:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    body = cbor2.dumps(value)
    covered = b"CSYN\x02" + struct.pack("<BI", kind, len(body)) + body
    return covered + struct.pack("<Q", xxh3(covered, len(covered)))


def main(rig, _bucket) -> bool:
    vectors = unit(np.random.default_rng(1).standard_normal((100, 8)))
    node = rig.node()
    rig.load("r", vectors)
    headers = {"Authorization": "Bearer " + rig.cli("enroll", "t", "--region", "r")}

    def upload(streams: int) -> None:
        """One delete in a new stream, and word of further new streams."""
        head = [
            bytes(8),
            [],
            [[os.urandom(12), 1] for _ in range(streams - 1)],
            False,
            [],
            False,
            None,
            None,
            None,
            False,
        ]
        body = sealed(20, head) + sealed(21, [[os.urandom(12), 1], 0, ["k", 1, None], []])
        link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
        link.request("POST", "/sync/v1/regions/r/upload", body, headers)
        link.getresponse().read()
        link.close()

    for _ in range(UPLOADS):
        upload(256)
    upload(1)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(upload, [256] * 8))
    upload(256)

    rig.cli("revoke", "t", "--wipe")
    successor = rig.tablet("t", node.url)
    successor.add(vectors[:3])
    status = status_of(lambda: successor.sync(PATIENCE_S))
    state = successor.status()
    print(
        f"the successor's sync got {status}, with {state['pending']} of 3 captures pending: "
        f"{state['last_error']}"
    )
    return state["pending"] > 0


staged(main)
