"""Syncs of files of 10 s never send a photo of 250 KB, however fast the link is.

A tablet hands its first file to the network at 160 kbps, and only a confirmation raises that guess.
The photo then needs 11.5 s, so each sync breaks it off and the next begins again at the same pace.
Here the link is loopback, which carries the photo in a few milliseconds.

Right: the photo is confirmed within four such syncs.
With CONTROL=1 a file of 20 KB is sent first, whose confirmation shows the link's speed.
"""

import os

from bucket import node_on, staged, vectors
from link import Link
from rig import status_of


def main(rig, _):
    node = node_on(rig, rig.dir / "store", "--files", rig.dir / "files")
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync()
    for size in [20_000, 250_000] if os.environ.get("CONTROL") else [250_000]:
        tablet.call("POST", "/v1/files", os.urandom(size))
    for _ in range(4):
        status_of(lambda: tablet.call("POST", "/v1/sync", {"timeout_s": 10, "files": True}))
        if not (pending := tablet.status()["pending_files"]):
            break
    print(
        f"after up to four syncs of 10 s and {link.carried[0]} bytes, {pending} files are pending"
    )
    return pending > 0


staged(main)
