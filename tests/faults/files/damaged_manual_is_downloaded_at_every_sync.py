"""A manual with one flipped bit in the store is downloaded whole by every sync of files, for good.

The node serves it in pieces and never checks it. The tablet finds the damage at the end, drops the
bytes, and begins again at its next sync of files, each of which reports success. Nobody in the
office is told. At 32 MiB that is 22 minutes of a 200 kbps link each time, on every tablet that
wants it.

Right: ten syncs within a minute carry the file at most three times.
With CONTROL=1 the file is sound.
"""

import os

from bucket import staged
from file_places import CONTROL, cloud, put, sync_files
from link import DOWN, Link
from rig import status_of

BYTES, SYNCS = 4 << 20, 10


def main(rig, _):
    node = cloud(rig, rig.dir / "files")
    name = put(node, os.urandom(BYTES), "r")
    if not CONTROL:
        data = bytearray((path := rig.dir / "files/shared/r" / name).read_bytes())
        data[1000] ^= 1
        path.write_bytes(data)
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.call("POST", "/v1/files/want", {"names": [name]})
    answers = [status_of(lambda: sync_files(tablet)) for _ in range(SYNCS)]
    copies = link.carried[DOWN] / BYTES
    print(
        f"the syncs answered {answers}; the node's log names the file: "
        f"{name in node.log.read_text()}"
    )
    print(f"{SYNCS} syncs carried the file {copies:.1f} times")
    return copies > 3.5


staged(main)
