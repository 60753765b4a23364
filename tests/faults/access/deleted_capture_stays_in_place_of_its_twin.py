"""A tablet that has synced past a delete returns the deleted capture, and lacks a live one.

A pack removes a record by a 64-bit hash of its id, and the manifest vouches for it by a 64-bit xxh3
digest. A minute of search finds two captures that agree in both. A token adds them to a region that
shares, and another tablet gets them. The back office deletes the second. That tablet removes the
first instead, finds that its cells fit the manifest, and names the new version with `complete:
true`.

Right: it returns just the records that the cloud has. The cloud may refuse the second add. It needs
the system's libxxhash.
"""

import ctypes
import http.client
import itertools
import os
import struct

import cbor2
import numpy as np
from bucket import staged
from rig import status_of, unit

KEYS = ["k-agcaofiakccijnpk", "k-olfjacmjmnmkepdh"]
PAYLOADS = ['{"tag":"dpebhdmaihknoopg","x":1}', '{"tag":"kndpflfpflmfebok","x":1}']
if os.environ.get("CONTROL"):
    PAYLOADS[1] = PAYLOADS[1].replace("knd", "kne")


def sealed(kind: int, value: list) -> bytes:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    body = cbor2.dumps(value)
    covered = b"CSYN\x02" + struct.pack("<BI", kind, len(body)) + body
    return covered + struct.pack("<Q", xxh3(covered, len(covered)))


def planes(vector: np.ndarray) -> list[bytes]:
    words = vector.view(np.uint32)
    return [
        ((words << 1 | words >> 31) >> shift).astype(np.uint8).tobytes() for shift in (0, 8, 16, 24)
    ]


def main(rig, _bucket) -> bool:
    random = np.random.default_rng(1)
    base, vector = unit(random.standard_normal((3000, 32))), unit(random.standard_normal(32))
    node = rig.node()
    rig.load("r", base)
    other = rig.tablet("crew", node.url)
    headers = {"Authorization": "Bearer " + rig.cli("enroll", "t", "--region", "r")}
    stream, numbers = os.urandom(12), itertools.count(1)

    def write(key: str, payload: str | None = None, vector: np.ndarray | None = None) -> None:
        seq = next(numbers)
        frame = [[stream, seq], 0, [key, seq, payload], planes(vector) if payload else []]
        body = sealed(20, [bytes(8), [], [], False, [], False, None, None, None, False]) + sealed(
            21, frame
        )
        link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
        link.request("POST", "/sync/v1/regions/r/upload", body, headers)
        link.getresponse().read()
        link.close()

    for key, payload in zip(KEYS, PAYLOADS, strict=False):
        write(key, payload, vector)
        other.sync()
    version = node.change("r", delete=[f"t/{KEYS[1]}"])
    status = status_of(lambda: other.sync(30))
    answer = other.search(vector, filter={"x": 1})
    ids = [hit["id"] for hit in answer["hits"]]
    print(
        f"version {version} deleted t/{KEYS[1]}; at {answer['versions']}, complete "
        f"{answer['complete']}, the tablet returns {ids}"
    )
    return status != 200 or ids != [f"t/{KEYS[0]}"]


staged(main)
