"""After the disk of files dies, a node's start lets the manual's backup command erase the only
copy.

The files are in VOLUME/files, and a nightly job runs `rsync -a --delete`, as docs/files.md advises.
The disk dies and the machine reboots. While the folder is missing, rsync fails and touches nothing.
But the node makes a new, empty folder on the mount point as it starts, and rsync mirrors that. It
needs rsync.

Right: the backup keeps its files. With CONTROL=1 the node is not started again.
"""

import shutil
import subprocess

from bucket import staged
from file_places import CONTROL, cloud, put


def main(rig, _):
    volume, backup = rig.dir / "volume", rig.dir / "backup"
    (volume / "files").mkdir(parents=True)
    node = cloud(rig, volume / "files")
    names = [put(node, b"manual %d" % number, "r") for number in range(20)]
    command = ["rsync", "-a", "--delete", f"{volume}/files/", f"{backup}/"]
    subprocess.run(command, check=True)

    node.kill()
    shutil.rmtree(volume / "files")
    if not CONTROL:
        node.start()
    code = subprocess.run(command, check=False, capture_output=True).returncode
    kept = sum((backup / "shared/r" / name).exists() for name in names)
    print(f"rsync exited with {code}, and the backup has {kept} of {len(names)} files")
    return kept != len(names)


staged(main)
