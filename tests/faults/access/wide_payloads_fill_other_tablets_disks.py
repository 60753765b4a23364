"""One tablet's captures take about fifty times their size on every other tablet's disk.

Each payload is within the limits: one field with a name of 250 bytes, which holds an object of 500
short fields. The field index stores the whole path for each of those. A tablet adds 2,000 such
captures, 8 MB in all, to a region that shares. So 200 MB of uploads would take 10 GB of each other
tablet's disk.

Right: the other tablet's folder grows by at most twenty times the payloads, or the adds are
refused.
"""

import json
import os
import string

from bucket import staged, vectors
from rig import status_of

CAPTURES, LETTERS = 2000, string.ascii_letters


def main(rig, _bucket) -> bool:
    node, other = rig.pair(vectors(1000))
    tablet = rig.tablet("faulty", node.url)

    def disk_mb() -> int:
        other.settle()
        return sum(file.stat().st_blocks for file in (rig.dir / "t").rglob("*")) >> 11

    before, inner = disk_mb(), {a + b: 0 for a in LETTERS[:10] for b in LETTERS[:50]}
    names = [f"{0 if os.environ.get('CONTROL') else at:05}" + "x" * 245 for at in range(CAPTURES)]
    records = [
        {"vector": v, "payload": {name: inner}}
        for name, v in zip(names, vectors(CAPTURES, seed=1), strict=False)
    ]
    payload_mb = sum(len(json.dumps(it["payload"], separators=",:")) for it in records) / 2**20
    status_of(lambda: tablet.call("POST", "/v1/add", {"records": records}))
    status_of(lambda: tablet.sync(60))
    tablet.kill()
    other.sync(120)
    grown = disk_mb() - before
    print(f"{payload_mb:.1f} MB of payloads took {grown} MB of another tablet's disk")
    return grown > 20 * payload_mb


staged(main)
