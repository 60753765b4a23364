"""With the newest edition damaged, no rollback reaches the version before it, which is sound.

That edition stands in under the damaged one's number, so its version's link names the damaged slot.

Right: only "the version of such an edition" is out of a rollback's reach, so a mistaken delete can
be undone. CONTROL=1 damages nothing.
"""

import os

from bucket import node_on, staged, vectors
from rig import status_of


def main(rig, _):
    store, ids = rig.dir / "live", [f"a{number}" for number in range(100)]
    node = node_on(rig, store)
    node.upsert("r", ids, vectors(100))
    good = node.call("GET", "/v1/regions/r")["version"]
    node.delete("r", ids[:90])
    node.call("GET", "/v1/regions/r")
    node.kill()
    if not os.environ.get("CONTROL"):
        newest = max((store / "published/r/editions/slots").iterdir())
        damaged = bytearray(newest.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        newest.write_bytes(damaged)
    node.start()
    status = status_of(lambda: node.call("POST", "/v1/regions/r/rollback", {"version": good}))
    count = node.call("GET", "/v1/regions/r")["count"]
    print(f"the rollback gets {status}, and leaves {count} of 100 records")
    return count != 100


staged(main)
