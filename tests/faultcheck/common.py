"""What the workload and the checker share: a clock, a history, and the vector and payload of
each write."""

import os
import time
import zlib
from hashlib import blake2s
from pathlib import Path

import numpy as np
import orjson

DIM, GROUPS, CLASSES = (
    384,
    30,
    997,
)  # a region's first `churned` ids are rewritten, in GROUPS groups
SPAN = 10_000_000  # the uids of one region's first import, or of one client
JUMP = 2**40  # a restore moves every version above this
WIDE = 3 * SPAN  # the big region's uids, whose clusters are wide and so hard to search
KINDS = ("held-out", "noisy", "mean-of-three", "random", "filtered")

_rng = np.random.default_rng(1)
_CENTRES = _rng.standard_normal((300, DIM)).astype(np.float32)
_BASIS = (_rng.standard_normal((32, DIM)) * 0.22).astype(np.float32)
_NOISE = (_rng.standard_normal((4093, DIM)) * 0.25).astype(np.float32)
_TOPICS, _SIGNS = (
    _rng.standard_normal((3500, DIM)).astype(np.float32),
    _rng.choice(np.float32([-6, 6]), (4099, DIM)),
)


def unit(v):
    return (v / np.linalg.norm(v, axis=-1, keepdims=True)).astype(np.float32)


def vectors(uids):
    """Unit vectors in uneven clusters. Every write has a uid, which names its vector and its
    payload."""
    x = np.asarray(uids, np.uint64)[:, None] * np.uint64(34) + np.arange(34, dtype=np.uint64)
    x *= np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        x = (x ^ (x >> np.uint64(shift))) * np.uint64(factor)
    u = (x >> np.uint64(40)).astype(np.float32) / 2**24
    v = _CENTRES[(u[:, 0] ** 3 * 299).astype(int)] + _NOISE[(u[:, 1] * 4092).astype(int)]
    v += ((u[:, 2:] - 0.5) * 3.46) @ _BASIS
    if (wide := np.asarray(uids) // SPAN == WIDE // SPAN).any():
        a, b, c = u[wide, :3].T
        v[wide] = (
            _TOPICS[(a**1.5 * 3499).astype(int)]
            + _NOISE[(b * 4092).astype(int)] * _SIGNS[(c * 4098).astype(int)]
        )
    return unit(v)


def query(kind, n):
    if kind == "mean-of-three":
        return unit(vectors([n, n + SPAN // 3, n + SPAN // 2]).sum(axis=0))
    if kind in ("noisy", "random"):
        noise = unit(np.random.default_rng(n).standard_normal(DIM))
        return noise if kind == "random" else unit(vectors([n])[0] + noise)
    return vectors([n])[0]


NOTES = {  # each note, and which of the queries' words find it, going by docs/words.md
    "Oil leak, Câble": {"oil", "leak", "cable"},
    "oil-filled": {"oil", "oilfilled"},
    "leaking Straße": {"leaking", "strasse"},
    "变压器漏油": {"漏油"},
    "ＬＥＡＫ of OIL": {"oil", "leak"},
    "Łódź": {"lodz"},
    "no leak": {"leak"},
    "sound": set(),
}
TEXTS = [
    "oil",
    "leak",
    "cable strasse",
    "漏油",
    "oilfilled lodz",
    "urgent leaking",
    "tags note lodz",
]
GROUPINGS = ("asset", "tags", "state", "at.lat", "at")
FIELDS = [
    {
        "n": n,
        "day": f"2025-{n % 12 + 1:02}-{n % 28 + 1:02}",
        "asset": f"{('BRK', 'BR', 'POLE')[n % 3]}-{n % 50}",
        "tags": [tag for tag, every in (("urgent", 4), ("roof", 5), ("oil", 7)) if n % every == 0],
        "note": list(NOTES)[n // 3 % 8],
        "at": {"lat": 52 + n % 31 / 32, "lon": 13 + n % 37 / 32},
    }
    | ({"state": ("open", "closed", None)[n % 3]} if n % 11 else {})
    for n in range(CLASSES)
]
FILTERS = [
    {"n": {"gte": 100, "lt": 600}},
    {"tags": "urgent"},
    {"$and": [{"tags": "urgent"}, {"tags": ["roof", "oil"]}]},
    {"day": {"gte": "2025-03", "lt": "2025-06-10"}},
    {"asset": {"prefix": "BRK-"}},
    {"at": {"near": {"lat": 52.5, "lon": 13.5}, "km": 27}},
    {"$not": {"state": "closed"}},
    {"state": None},
    {
        "$or": [
            {"n": list(range(0, CLASSES, 9))},
            {"$not": {"asset": {"prefix": "BR"}}, "tags": {"gt": "p"}},
        ]
    },
    {"n": {"gt": 985.5}},
    {"note": {"match": "leak oil"}},
    {"$not": {"note": {"match": "漏油"}}, "$or": [{"n": "5"}, {"at.lat": {"gte": 52.75}}]},
]


def serial(uid):
    """An asset code that only one write has, even with a typo."""
    return f"{int.from_bytes(blake2s(b'%d' % uid, digest_size=8).digest()) % 10**14:014}"


def payload(uid, group):
    return {"w": uid, "g": group, "sn": serial(uid), **FIELDS[uid % CLASSES]}


def seal(id_, payload_):
    """A checksum of an id and a payload, which is all of them that the history keeps."""
    return zlib.crc32(id_.encode() + orjson.dumps(payload_, option=orjson.OPT_SORT_KEYS))


def crc(vector):
    return zlib.crc32(np.asarray(vector, np.float32).tobytes())


def base_record(region, settings, n):
    """The id and the group of a record of the first import."""
    return f"{region}.b{n}", f"{region}.c{n % GROUPS}" if n < settings["churned"] else "base"


now = time.monotonic  # one clock for every process of the machine


class History:
    """An append-only file of JSON lines."""

    def __init__(self, folder, name):
        self.fd = os.open(Path(folder) / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def write(self, op, who, t0=None, **entry):
        t1 = now()
        os.write(
            self.fd,
            orjson.dumps({"op": op, "who": who, "t0": t1 if t0 is None else t0, "t1": t1, **entry})
            + b"\n",
        )
