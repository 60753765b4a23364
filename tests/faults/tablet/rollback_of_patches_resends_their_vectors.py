"""Taking back a batch of new payloads makes tablets download the vectors of all those records.

The office patches 80,000 payloads, which costs a tablet only the ids and payloads, and then rolls
that back. The rollback counts the unchanged codes against the 32 MB of a pack, and so has none. The
tablet compares, and fetches each record whole.

Right: "A new payload costs tablets no vector", and the manual excepts only imports. So the rollback
costs at most twice what the patches did. With CONTROL=1 there are 40,000 patches, whose rollback
has a pack.
"""

import os

from bucket import staged, vectors

RECORDS, DIM = 80_000, 384
PATCHED = 40_000 if os.environ.get("CONTROL") else RECORDS


def main(rig, _):
    node, tablet = rig.pair(vectors(RECORDS, DIM))
    start = tablet.status()
    for first in range(0, PATCHED, 10_000):
        ids = map(str, range(first, first + 10_000))
        node.change("r", patch=[{"id": id_, "payload": {"checked": "2027-01-10"}} for id_ in ids])
    patched = tablet.sync()["received_bytes"]
    rig.cli("rollback", "--region", "r", start["versions"]["r"])
    forth, back = patched - start["received_bytes"], tablet.sync()["received_bytes"] - patched
    print(f"{PATCHED} patches cost {forth / 1e6:.1f} MB, and their rollback {back / 1e6:.1f} MB")
    return back > 2 * forth


staged(main)
