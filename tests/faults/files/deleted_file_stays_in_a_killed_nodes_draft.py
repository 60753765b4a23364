"""A node is killed while it stores a file in a folder, and the office puts the file again. Later
the office deletes it by name, "for good".

The whole file is still in the store, in a draft that no list shows and that the delete leaves.

Right: no object in the store of files has the deleted bytes. With CONTROL=1 no node is killed.
"""

import os
import threading
import time

from bucket import staged
from rig import status_of
from steps import CONTROL, cloud_with_files


def main(rig, _):
    node, store, data = cloud_with_files(rig), rig.dir / "files", os.urandom(30 << 20)

    def copies():
        return [
            path for path in store.rglob("*") if path.is_file() and path.stat().st_size == len(data)
        ]

    for _ in range(0 if CONTROL else 10):
        put = threading.Thread(
            target=status_of, args=(lambda: node.call("POST", "/v1/regions/r/files", data),)
        )
        put.start()
        while put.is_alive():
            try:
                if any("#" in path.name for path in copies()):
                    break
            except FileNotFoundError:
                pass
        node.restart(), put.join()
        if any("#" in path.name for path in copies()):
            break

    assert CONTROL or any("#" in path.name for path in copies())
    name = node.call("POST", "/v1/regions/r/files", data)["name"]
    print(rig.cli("files", "delete", "--region", "r", name, "--yes")), time.sleep(2)
    listed, left = (
        rig.cli("files", "list", "--region", "r"),
        [it for it in copies() if it.read_bytes() == data],
    )
    print(
        f"the list has {len(listed.splitlines())} files, and the store has {len(left)} whole copies"
    )
    return bool(left)


staged(main)
