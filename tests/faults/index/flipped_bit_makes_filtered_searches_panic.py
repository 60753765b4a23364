"""One flipped bit in a closed replica makes searches panic until the next sync.

A tablet has downloaded 11,000 records and then 200 more, and has 2,000 unsent captures. While it is
closed, one bit flips in the last chunk of the replica's liveness bits (found by its bytes: they are
all ones). The open drops that chunk's records, as it should, but leaves the bitmap shorter than the
field index. A search then panics if its filter matches nothing in the replica and something
elsewhere, as `own_captures` does. A restart doesn't help, and the tablet may be offline for days.

Right: "Damage never makes a search fail". It answers, with `complete: false` if records are
missing.
"""

import itertools
import os

import numpy as np
from bucket import staged
from rig import Refused, unit

rng = np.random.default_rng(4)
base, more, captures = (unit(rng.normal(size=(count, 16))) for count in (11_000, 200, 2_000))
FULL_WORDS = (b"\xff" * 9 + b"\x01") * 8


def main(rig, _):
    node, tablet = rig.pair(base)
    tablet.settle()
    node.upsert("r", [f"more{i}" for i in range(len(more))], more)
    tablet.sync()
    ids = tablet.add(captures[:1000], payload={"kind": "photo"})
    tablet.add(captures[1000:], payload={"kind": "note"})
    tablet.settle()
    tablet.process.terminate()
    tablet.process.wait()

    file = max(
        file
        for file in rig.dir.glob("t/index/r/replica/**/*.brief")
        if FULL_WORDS in file.read_bytes()
    )
    content = bytearray(file.read_bytes())
    content[content.rindex(FULL_WORDS)] ^= 0 if os.environ.get("CONTROL") else 1
    file.write_bytes(content)

    failed = 0
    for _ in range(2):
        tablet.start()
        tablet.settle()
        for i in range(5):
            try:
                failed += ids[i] not in tablet.ids(captures[i], filter={"kind": "photo"})
            except Refused:
                failed += 1
        tablet.kill()
    lines = tablet.log.read_text().splitlines()
    panics = [
        f"{line.split('panicked')[1]} {after}"
        for line, after in itertools.pairwise(lines)
        if "panicked" in line
    ]
    print(
        f"{failed} of 10 searches for a capture failed, across a restart;",
        f"panic{panics[0]}" if panics else "no panic",
    )
    return failed > 0


staged(main)
