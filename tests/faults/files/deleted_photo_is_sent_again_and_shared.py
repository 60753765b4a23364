"""A tablet's photo is stored, but the link drops before the confirmation arrives. The office finds
that the photo must not be kept, and deletes it "for good".

The tablet's next sync stores it again, and another tablet fetches it.

Right: the other tablet can't fetch it. With CONTROL=1 the confirmation arrives.
"""

import os

from bucket import node_on, staged, vectors
from link import Link
from rig import status_of
from steps import CONTROL, read, save, sync_files


def main(rig, bucket):
    node = node_on(rig, rig.dir / "store", "--files", "s3://bucket/files")
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet, other = rig.tablet("t", link.url), rig.tablet("u", node.url)
    name = save(tablet, os.urandom(50_000))

    def cut(call):
        if call.method == "PUT" and call.name.endswith(name) and not CONTROL:
            link.online = False

    bucket.hook = cut
    status_of(lambda: sync_files(tablet, 3))
    bucket.hook = lambda call: None
    assert CONTROL or tablet.status()["pending_files"] == 1
    assert rig.cli("files", "delete", "--region", "r", name, "--yes") == "deleted 1 files"

    link.online = True
    sync_files(tablet)
    other.call("POST", "/v1/files/want", {"names": [name]}), sync_files(other)
    has_it = bool(read(other, f"/v1/files/{name}"))
    print(f"another tablet has the deleted photo: {has_it}")
    return has_it


staged(main)
