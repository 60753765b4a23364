"""A lost tablet's disk has turned read-only, as after a fault. It gets the order to wipe, and the
office is told that the order has reached it. The app is then restarted offline.

It finds every record again, and reads its cached files. It never tells the cloud that it erased
nothing.

Right: the records stay hidden, or the office's status shows that the wipe is unfinished, in other
words than for one that succeeded. With CONTROL=1 the disk takes writes. It mounts a tmpfs in a
namespace of its own.
"""

import subprocess
import time

from boots import close
from bucket import staged, vectors
from link import Link
from rig import status_of
from steps import CONTROL, cloud_with_files, enter_own_mounts, read, save, sync_files


def main(rig, _):
    node, disk = cloud_with_files(rig), rig.dir / "t"
    node.upsert("r", [str(n) for n in range(99)], vectors(99))
    disk.mkdir(), subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
    try:
        link = Link(node.port)
        tablet, sound = rig.tablet("t", link.url), rig.tablet("u", node.url)
        name = save(tablet, b"a photo")
        sync_files(tablet), sound.sync(60), close(tablet)
        CONTROL or subprocess.run(["mount", "-o", "remount,ro,bind", disk], check=True)
        tablet.start()
        for it, device in ((tablet, "t"), (sound, "u")):
            (
                rig.cli("revoke", device, "--wipe"),
                status_of(lambda: it.sync(10)),
                status_of(lambda: it.sync(5)),
            )
        time.sleep(1)
        told, usual = (node.call("GET", f"/v1/devices/{device}")["reason"] for device in "tu")
        link.online = False
        tablet.restart()
        records, photo = (
            len(tablet.ids(vectors(1)[0], 100)),
            bool(read(tablet, f"/v1/files/{name}")),
        )
        print(
            f"the office is told {told!r}; after a restart the tablet finds {records} records, and "
            f"its photo: {photo}"
        )
        return records > 0 and told == usual
    finally:
        [server.kill() for server in rig.servers], subprocess.run(["umount", "-l", disk])


enter_own_mounts()
staged(main)
