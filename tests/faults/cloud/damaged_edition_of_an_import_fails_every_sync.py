"""With the newest edition of an imported region damaged, tablets that are in step fail every sync.

The node publishes the import again, under the same version and another manifest. It sends the
tablet from that version to the same one, which the tablet refuses: "its step leads backwards".
Each sync tries again until it times out, for as long as nobody writes to the region.

Right: "tablets that had its version catch up by comparison", and the sync returns. CONTROL=1
damages nothing.
"""

import os

from bucket import node_on, staged, vectors
from rig import Refused


def main(rig, _):
    store = rig.dir / "live"
    node = node_on(rig, store)
    node.upsert("r", ["a"], vectors(1, seed=1))
    rig.load("r", vectors(300))
    tablet = rig.tablet("t", node.url)
    tablet.sync(30)
    node.kill()
    if not os.environ.get("CONTROL"):
        newest = max((store / "published/r/editions/slots").iterdir())
        damaged = bytearray(newest.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        newest.write_bytes(damaged)
    node.start()
    failures = 0
    for _ in range(2):
        try:
            tablet.sync(8)
        except Refused as refusal:
            print(refusal)
            failures += 1
        tablet.restart()
    return failures > 0


staged(main)
