"""One foreign object with an odd name stops every backup to a prefix, or every node from starting.

A key with two slashes in a row, as `aws s3 cp README s3://b/nightly//README` makes, fails each
update of that backup. Finder's "Icon" + CR in a folder store's nodes/ keeps nodes from starting.

Right: "Nodes leave any other files in the folder or prefix alone", and work on.
"""

import os
import time

from bucket import attempt, node_on, staged, vectors


def main(rig, bucket):
    live, is_control, wrongs = rig.dir / "live", os.environ.get("CONTROL"), []
    node = node_on(rig, live)
    node.upsert("r", ["x", "y"], vectors(2))
    rig.cli("backup", "--store", live, "s3://b/nightly")
    name = "b/nightly/README" if is_control else "b/nightly//README"
    bucket.objects[name], bucket.dates[name] = b"hello", time.time()
    if attempt(rig, "backup", "--store", live, "s3://b/nightly", limit_s=100)[0] != 0:
        wrongs.append("the update fails")
    (live / "nodes" / (".DS_Store" if is_control else "Icon\r")).write_text("hello")
    try:
        node.restart()
    except RuntimeError:
        wrongs.append("the node doesn't start")
    print("; ".join(wrongs) or "both work")
    return bool(wrongs)


staged(main)
