"""Python's `delete_files` and `share_files` raise `InvalidError` after acting on 1,000 files.

A script collects photos' names from payloads, and one payload has none, which gives `None`. The
call raises `InvalidError`, whose meaning is "Correct the call. Nothing has changed". But the names
go in batches of 1,000, and each is checked only when it is sent. So the earlier batches are shared
with every tablet, or erased for good. The error also counts the bad name's place within its batch.

Right: a refused call has changed nothing. With CONTROL=1 the bad name comes first.
"""

import os

from bucket import node_on, staged, vectors

import cellsync
from cellsync.cloud import Cloud


def main(rig, _):
    node = node_on(rig, rig.dir / "store", "--files", rig.dir / "files")
    cloud = Cloud(node.url, node.key)
    rig.load("r", vectors(10))
    cloud.set_region("r", "hold")
    token = cloud.enroll("t", "r")
    with cellsync.Device.open(rig.dir / "t", cloud=node.url, token=token) as tablet:
        photos = [tablet.put_file(b"photo %d" % number) for number in range(3)]
        tablet.sync(60, files=True)
    # The rest have yet to arrive, which keeps the script quick.
    names = photos + [cellsync.file_name(b"later %d" % number) for number in range(1200)]
    names.insert(0 if os.environ.get("CONTROL") else 1100, None)
    before, is_wrong = list(cloud.files("r")), False
    assert [file.shared for file in before] == [False] * 3
    for call in (cloud.share_files, cloud.delete_files):
        try:
            call("r", names)
        except cellsync.InvalidError as error:
            now = list(cloud.files("r"))
            shared = sum(file.shared for file in now)
            print(f"{call.__name__}: {error!r}; of 3 photos {len(now)} are left, {shared} shared")
            is_wrong |= now != before
    return is_wrong


staged(main)
