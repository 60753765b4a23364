"""Two photos that a gateway blocks keep a tablet's other photos from ever going up.

A firewall before the cloud takes some photos' metadata for a script, and answers those with 403.
The app runs as docs/platforms.md advises for Android: it has no automatic sync, and the system
starts it for each sync of files. That sync gives up at the second refusal in a row, as if all files
were refused. Each open begins with the lowest name again, so once two blocked photos are at the
front, no later sync tries any other.

Right: within six such syncs, every photo that the gateway would pass is confirmed.
With CONTROL=1 the gateway blocks only one photo.
"""

from bucket import staged
from file_places import CONTROL, cloud, put, read, sync_files
from gateway import Gateway
from rig import status_of

PHOTOS, STARTS = 60, 6


def main(rig, _):
    node = cloud(rig, rig.dir / "files")
    gateway = Gateway(node.port, lambda body: b"<?xpacket" in body)
    tablet = rig.tablet("t", gateway.url)
    tablet.sync()
    # One photo in ten has that metadata, or in the control only one in all.
    marked = [0] if CONTROL else range(0, PHOTOS, 10)
    photos = [b"photo %d " % n + b"<?xpacket" * (n in marked) + bytes(2000) for n in range(PHOTOS)]
    names = [put(tablet, photo) for photo in photos]
    pending = []
    for _ in range(STARTS):
        tablet.restart()
        status_of(lambda: sync_files(tablet, 30))
        pending.append(tablet.status()["pending_files"])
    assert gateway.blocked
    sound = [name for n, name in enumerate(names) if n not in marked]
    lacking = sum(read(node, name, "r") is None for name in sound)
    print(f"pending after each sync: {pending}")
    print(
        f"after {STARTS} syncs the cloud lacks {lacking} of the {len(sound)} photos that would pass"
    )
    return lacking != 0


staged(main)
