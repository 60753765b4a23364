"""The loss of one region's newest slot closes the whole cloud, and `restore --accept-loss` won't
open it.

The store loses the last slot of region a, which has been published. The node notices and closes the
cloud, so region b's tablets and writes stop too. The 503 says to run `cellsync restore
--accept-loss` if there is no later store. That is refused, over HTTP and on the folder: "a has
published slot 4, but its log ends at 3, so this copy of the store is not whole". The slot is newer
than any backup, so it can't be put back. All that is left is to take every region back to a backup,
if there is one.

Right: "To open the cloud, restore the store". With --accept-loss the cloud opens, at least for the
sound regions.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live = rig.dir / "live"
    node = node_on(rig, live)
    for region in "ab":
        node.upsert(region, ["x", "y"], vectors(2))
    tablet, other = rig.tablet("t", node.url, "a"), rig.tablet("u", node.url, "b")
    tablet.sync()
    editions = set(live.glob("published/a/editions/slots/*"))
    tablet.add(vectors(1, seed=1))
    tablet.sync(), other.sync()

    max(live.glob("regions/a/slots/*")).unlink()
    if os.environ.get("CONTROL"):  # the slot's edition is lost with it
        for path in set(live.glob("published/a/editions/slots/*")) - editions:
            path.unlink()
    status_of(lambda: tablet.sync(3))
    print(f"a sync of the sound region gets {status_of(lambda: other.sync(3))}")

    code, said = attempt(rig, "restore", "--accept-loss")
    if code:
        node.kill()
        code, said = attempt(rig, "restore", "--store", live, "--accept-loss")
        node.start()
    answer = status_of(lambda: other.sync(10))
    print(
        f"restore --accept-loss exits {code} ({last_line(said)}); a sync of the sound region then "
        f"gets {answer}"
    )
    return answer != 200


staged(main)
