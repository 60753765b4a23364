"""An offline tablet saves photos until `put_file` reports a full disk. Files are meant to stop
short of the space for 35,000 captures, but that space is reckoned as 1 KiB beside each vector,
whatever the payloads are. With notes of 2 KB the tablet can't save the captures of three days. With
CONTROL=1 it saves no photos. Needs root for a tmpfs.

Right: the tablet then still takes the 15,000 captures of three days, if not the promised 35,000.
"""

import os
import random
import subprocess

from bucket import staged
from file_steps import CONTROL, cloud, put, vectors
from rig import status_of

DIM, CAPTURES, NOTE_WORDS = 384, 35_000, int(os.environ.get("NOTE_WORDS", 300))


def main(rig, _):
    node, disk = cloud(rig, dim=DIM, north="hold"), rig.dir / "disk"
    words = [
        os.urandom(3).hex().translate(str.maketrans("0123456789", "ghijklmnop"))
        for _ in range(3000)
    ]
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    try:
        token = rig.cli("enroll", "t", "--region", "north")
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        tablet.sync()
        for _ in range(0 if CONTROL else 2000):
            if status_of(lambda: put(tablet, os.urandom(250_000))) != 200:
                break
        print(
            f"{tablet.status()['pending_files']} photos leave {os.statvfs(disk).f_bavail >> 8} MiB"
        )
        for batch in vectors(CAPTURES, DIM).reshape(-1, 50, DIM):

            def note():
                return {"note": " ".join(random.choices(words, k=NOTE_WORDS))}

            records = [{"vector": vector, "payload": note()} for vector in batch]
            if status_of(lambda: tablet.call("POST", "/v1/add", {"records": records})) != 200:
                break
        saved = tablet.status()["pending"]
    finally:
        for server in rig.servers:
            server.kill()
        subprocess.run(["umount", "--lazy", disk], check=True)
    print(f"the tablet has saved {saved} of {CAPTURES} captures")
    return saved < 15_000


staged(main)
