"""A node that isn't root won't start while the volume of its `--files` folder is unmounted.

The folder is VOLUME/files. After a reboot the volume is away, and its empty mount point is not the
node's to write in, as under the Debian service or in the OCI image. The node tries to create the
folder, and exits. So no capture is confirmed and no delete arrives, for want of the photos' disk.

Right: the node starts, refuses calls about files, and serves everything else. With CONTROL=1 the
node may write in the mount point. As root, the script runs the node as user 65532.
"""

import os
import shutil

from bucket import staged, vectors
from file_places import CONTROL, put
from rig import Node, status_of

USER = 65532


def main(rig, _):
    home, volume = rig.dir / "home", rig.dir / "volume"
    args = ["cloud", "--store", home / "store", "--cache", home / "cache"]
    args += ["--files", volume / "files"]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / "node.log")
    rig.servers.append(node)
    rig.env["CELLSYNC_URL"] = node.url

    def make(folder, mode):
        folder.mkdir(mode)
        if os.geteuid() == 0:
            os.chown(folder, USER, USER)

    if os.geteuid() == 0:
        rig.dir.chmod(0o755)
        node.args[0] = shutil.copy(node.args[0], rig.dir)
        node.prefix = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
    make(home, 0o700)
    make(volume, 0o755)
    node.start()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    node.upsert("r", ["a", "b"], vectors(2, 8))
    put(node, b"a manual", "r")
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    node.kill()

    volume.rename(rig.dir / "unmounted")
    make(volume, 0o755 if CONTROL else 0o555)
    try:
        node.start()
    except RuntimeError:
        print(f"the node didn't start: {node.log.read_text().splitlines()[-1]}")
        return 1
    tablet.add(vectors(5, 8, seed=1))
    tablet.sync(30)
    answer = status_of(lambda: put(node, b"another manual", "r"))
    print(
        f"the node started, confirmed {len(node.feed('r'))} of 5 captures, and gave a file {answer}"
    )
    return len(node.feed("r")) != 5 or answer == 200


staged(main)
