"""One bit has flipped in the store's `files-identity`, which nothing reports. Later, a node is
started with a mistyped `--files`.

The node takes that place for the cloud's, and confirms a tablet's photo there. The other node lacks
it.

Right: the photo stays pending, or the other node has it. With CONTROL=1 no bit flips.
"""

import os

from bucket import attempt, last_line, node_on, staged
from rig import status_of
from steps import CONTROL, cloud_with_files, read, save, sync_files


def main(rig, _):
    node, mark = cloud_with_files(rig), rig.dir / "store/files-identity"
    node.call("POST", "/v1/regions/r/files", b"a manual")
    data = bytearray(mark.read_bytes())
    data[len(data) // 2] ^= not CONTROL
    mark.write_bytes(data)
    print("verify says:", last_line(attempt(rig, "verify", "--store", rig.dir / "store")[1]))

    mistyped = node_on(rig, rig.dir / "store", "--files", rig.dir / "flies")
    tablet = rig.tablet("t", mistyped.url)
    name = save(tablet, os.urandom(50_000))
    status_of(lambda: sync_files(tablet, 5))
    pending, has_it = (
        tablet.status()["pending_files"],
        bool(read(node, f"/v1/regions/r/files/{name}")),
    )
    print(f"{pending} files are pending, and the cloud's store of files has the photo: {has_it}")
    return not pending and not has_it


staged(main)
