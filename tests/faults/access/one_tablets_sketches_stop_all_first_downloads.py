"""32 small requests of one stolen tablet stop the downloads of every other region, even once it is
revoked.

A tablet may ask for the sketch of the records that match a filter, as it does for `first`. The node
takes any filter from any token, though this tablet was given no `first`, and tests the whole region
against it. Meanwhile the request holds one of the node's 16 turns for putting downloads together,
and one token may have 32 requests. The script sends 32 of 2 KB, each with its own filter of 64
`match` tests, about a region of 100,000 notes. It then revokes the token, which ends none of them.
A new tablet of another region, of 500 records, gets nothing in 20 s. The node is given two
processors.

Right: that tablet syncs, as it does in about a second without those requests. The node may refuse
them, give one token only a share of its turns, or end them when the token is revoked. It needs the
system's libxxhash.
"""

import contextlib
import ctypes
import json
import os
import struct
import threading
import time

import numpy as np
from bucket import staged
from rig import status_of, unit

RECORDS, REQUESTS, PATIENCE_S = 100_000, 0 if os.environ.get("CONTROL") else 32, 20


def varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def sketch_request(version: int, number: int) -> bytes:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    text = json.dumps(
        {"$or": [{"note": {"match": f"zz{number}x{at}"}} for at in range(64)]}
    ).encode()
    body = b"\x07" + varint(version) + b"\x02" + varint(len(text)) + text + b"\x00\x10"
    covered = b"CSYN\x01\x07" + struct.pack("<I", len(body)) + body
    return covered + struct.pack("<Q", xxh3(covered, len(covered)))


def main(rig, _bucket) -> bool:
    processors = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(processors)[-2:])
    node = rig.node()
    os.sched_setaffinity(0, processors)
    random = np.random.default_rng(1)
    with (rig.dir / "notes.jsonl").open("w") as file:
        for at, vector in enumerate(unit(random.standard_normal((RECORDS, 8)))):
            note = f"oil leak on insulator {at} behind the control room, "
            note += f"see WO-{7 * at} and last spring's photos"
            print(
                json.dumps({"id": at, "vector": vector.tolist(), "payload": {"note": note}}),
                file=file,
            )
    rig.cli("import", "--region", "north", rig.dir / "notes.jsonl")
    rig.load("south", unit(random.standard_normal((500, 8))))
    token, other = (
        rig.cli("enroll", "stolen", "--region", "north"),
        rig.tablet("t", node.url, "south"),
    )
    version = node.call("GET", "/v1/regions/north")["version"]

    def ask(body: bytes) -> None:
        with contextlib.suppress(Exception):  # the reply is no text, and doesn't matter
            node.call("POST", "/sync/v1/regions/north/fetch?offset=0", body, token)

    for number in range(REQUESTS):
        threading.Thread(target=ask, args=(sketch_request(version, number),), daemon=True).start()
    time.sleep(1)
    rig.cli("revoke", "stolen", "--wipe")
    began = time.monotonic()
    status = status_of(lambda: other.sync(PATIENCE_S))
    print(
        f"after the revocation, another region's tablet got {status} from a sync of "
        f"{time.monotonic() - began:.1f} s, and has {other.status()['count']} of its 500 records"
    )
    return status != 200


staged(main)
