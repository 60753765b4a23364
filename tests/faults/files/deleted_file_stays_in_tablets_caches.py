"""A tablet has fetched a shared photo. The office deletes the photo "for good".

After a sync of files, and a move with `--drop-first`, the tablet still gives the photo to its app.

Right: the tablet no longer returns it. With CONTROL=1 the tablet wants it only after the delete.
"""

from bucket import staged, vectors
from steps import CONTROL, cloud_with_files, read, sync_files


def main(rig, _):
    node = cloud_with_files(rig)
    node.upsert("q", ["a"], vectors(1))
    name, tablet = (
        node.call("POST", "/v1/regions/r/files", b"a photo")["name"],
        rig.tablet("t", node.url),
    )

    def fetch():
        tablet.call("POST", "/v1/files/want", {"names": [name]}), sync_files(tablet)

    CONTROL or fetch()
    rig.cli("files", "delete", "--region", "r", name), fetch()
    rig.cli("reassign", "t", "--region", "q", "--drop-first"), sync_files(tablet)
    has_it = bool(read(tablet, f"/v1/files/{name}"))
    print(f"the tablet returns the deleted photo: {has_it}")
    return has_it


staged(main)
