"""Five small writes of one stolen tablet stop every other tablet of its region from syncing, for
good.

A comparison knows a record only by its 64-bit xxh3 digest, and a pack removes one by a 64-bit hash
of its id. A minute of search finds two captures with one digest, and two keys with one hash; both
pairs are below. The region shares. The stolen token adds both keys and one of the captures, and the
others sync. It then adds the second capture, and deletes the second key. The pack makes each tablet
remove the wrong record, so it falls back on a comparison. That takes the second capture for the
first, never fetches it, and fails every time with "the downloaded changes don't lead to the cloud's
manifest". Neither revoking the token nor a restart helps, so no later delete of the back office
reaches those tablets.

Right: they sync, and stop returning the deleted record. The cloud may refuse the writes. It needs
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
PAYLOADS = {"a": '{"tag":"ndgiecbnimemfmfc","x":1}', "b": '{"tag":"ddbmnacphnhiikim","x":1}'}
if os.environ.get("CONTROL"):
    PAYLOADS["b"] = PAYLOADS["b"].replace("ddb", "ddc")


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
    base, (one, two) = (
        unit(random.standard_normal((3000, 32))),
        unit(random.standard_normal((2, 32))),
    )
    node = rig.node()
    rig.load("r", base)
    others = [rig.tablet(name, node.url) for name in ("crew-1", "crew-2")]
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

    write("a", PAYLOADS["a"], one)
    for key in KEYS:
        write(key, "1", two)
        for tablet in others:
            tablet.sync()
    write("b", PAYLOADS["b"], one)
    write(KEYS[1])
    rig.cli("revoke", "t", "--wipe")
    node.change("r", delete=["7"])

    status_of(lambda: others[1].sync(5))
    others[1].restart()
    statuses = [status_of(lambda: tablet.sync(15)) for tablet in others]
    stale = sum(tablet.ids(base[7], 1) == ["7"] for tablet in others)
    print(
        f"the other tablets' syncs got {statuses}, and {stale} return a deleted record: "
        f"{others[0].status()['last_error']}"
    )
    return statuses != [200, 200] or stale > 0


staged(main)
