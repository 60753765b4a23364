"""A blob that could be made again stops its region's syncs if the bucket still lists it.

The bucket has lost one blob's data but not its entry in the index, so it lists the blob and answers
404. A PUT mends that. The repair now fails before it tries to make the blob again, so nothing is
published, and a confirmed delete never reaches the tablet.

Right: the node makes the blob again, which is safe whether or not the 404 is true, as 0.3.0 does.
With CONTROL=1 the bucket doesn't list the blob either. It takes 45 s.
"""

import os
import shutil

from bucket import error, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, bucket):
    node, values = node_on(rig, "s3://bucket/live"), vectors(400, 64)
    node.upsert("r", [f"old{at}" for at in range(400)], values)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    rig.load("r", vectors(2000, 64, 1))
    tablet.sync()
    node.kill()
    shutil.rmtree(rig.dir / "node0")
    names = bucket.names("bucket/live/published/r/blobs/")
    unfound = {max(names, key=lambda name: len(bucket.objects[name]))}
    for name in unfound if os.environ.get("CONTROL") else []:
        del bucket.objects[name]

    def hook(call):
        if call.method == "PUT":
            unfound.discard(call.name)
        return error(404, "NoSuchKey") if call.name in unfound else None

    bucket.hook = hook
    node.start()
    tablet.add(vectors(1, 64, 2))
    node.upsert("r", ["new"], vectors(1, 64, 2))
    node.delete("r", ["old7"])
    synced, is_shown = status_of(lambda: tablet.sync(30)), "old7" in tablet.ids(values[7])
    print(f"the sync gets {synced}, and the deleted record is {'shown' if is_shown else 'gone'}")
    print(last_line(node.log.read_text()))
    return synced != 200 or is_shown


staged(main)
