"""The stores of records and of files share a volume, as in `cellsync cluster`. One tablet's token
sends files of 256 KiB to a region that it was ordered to drop, as a stolen or faulty tablet might.

Nothing limits it, so the volume fills. Another region's captures and the office's deletes are then
refused, and so is the revocation of that token. No list, log or metric says whose files they are.

Right: the other tablet's capture, the delete and the revocation succeed. With CONTROL=1 it sends
100 files. It mounts a tmpfs of 256 MB in a namespace of its own, and needs the Python package
blake3.
"""

import contextlib
import os
import subprocess

from blake3 import blake3
from boots import add
from bucket import node_on, staged, vectors
from rig import Server, status_of
from steps import CONTROL, enter_own_mounts


def main(rig, _):
    volume = rig.dir / "volume"
    (
        volume.mkdir(),
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", volume], check=True),
    )
    try:
        node = node_on(rig, volume / "store", "--files", volume / "files")
        [node.upsert(region, ["a"], vectors(1)) for region in "rqs"]
        token, other = rig.cli("enroll", "thief", "--region", "r"), rig.tablet("t", node.url, "s")
        rig.cli("reassign", "thief", "--region", "q", "--drop-first"), other.sync(60)

        def send(data):
            with contextlib.suppress(ValueError):  # a confirmation is no text
                Server.call(
                    node,
                    "POST",
                    f"/sync/v1/regions/r/files/{blake3(data).hexdigest()}",
                    data,
                    key=token,
                )

        sent = 0
        for size, most in [(256 << 10, 100)] if CONTROL else [(256 << 10, 1100), (4000, 100)]:
            for _ in range(most):
                if status_of(lambda: send(os.urandom(size))) != 200:
                    break
                sent += size
        add(other, "k", "a capture")
        answers = {
            "a sync": status_of(lambda: other.sync(5)),
            "a delete": status_of(lambda: node.delete("s", ["a"])),
            "the revocation": status_of(lambda: node.call("DELETE", "/v1/devices/thief")),
        }
        print(f"the token stored {sent >> 20} MiB, and then {answers}")
        return set(answers.values()) != {200}
    finally:
        [server.kill() for server in rig.servers], subprocess.run(["umount", "-l", volume])


enter_own_mounts()
staged(main)
