"""After a restore, each tablet has its node read most of the region from the store again, and the
first delete waits for all those reads.

A region of 8 MB has 60 online tablets, and takes ten upserts after its backup. It is restored with
--lost-store, and a record is deleted. Each tablet compares cells, and asks for a proof of those
that have changed. The requests are equal, but the node reads the cells anew for each, and for each
copy that a tablet sends when its reply is late. The node's link to the bucket carries 15 MB a
second.

Right: "The rate of requests follows the number of regions and nodes, and hardly that of tablets"
(docs/capacity.md). The node reads the region ten times at most before every tablet has the delete.
With CONTROL=1 the node only restarts, with no restore.
"""

import time

from boots import close
from bucket import node_on, staged, vectors
from weeks import CONTROL, load

TABLETS, REGION_BYTES = 60, 8e6


def main(rig, bucket):
    node = node_on(rig, "s3://b/live")
    load(rig, "r", 1950)
    tablets = [rig.tablet(f"t{number}", node.url, flags=()) for number in range(TABLETS)]
    rig.cli("backup", "--store", "s3://b/live", "s3://b/copy")
    node.upsert("r", [f"new-{number}" for number in range(10)], vectors(10))
    for tablet in tablets:
        tablet.sync()
    close(node)
    if not CONTROL:
        rig.cli("restore", "--store", "s3://b/copy", "--lost-store", "s3://b/live")
        node.args[node.args.index("s3://b/live")] = "s3://b/copy"
    bucket.bytes_per_s, bucket.carried = 15e6, 0
    node.start()

    version, began = node.change("r", delete=["1"]), time.monotonic()
    while tablets and time.monotonic() - began < 180:
        time.sleep(1)
        tablets = [it for it in tablets if (it.status()["versions"]["r"] or 0) < version]
    print(
        f"after {time.monotonic() - began:.0f} s, {len(tablets)} of {TABLETS} tablets lack the "
        f"delete, "
        f"and the node has read {bucket.carried / 1e6:,.0f} MB for a region of 8 MB"
    )
    return bool(tablets) or bucket.carried > 10 * REGION_BYTES


staged(main)
