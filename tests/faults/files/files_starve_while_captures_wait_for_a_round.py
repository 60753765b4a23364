"""In a region that holds its captures, files hardly move while a technician works, though the link
is idle.

A capture waits up to 20 s for its round, and no file moves meanwhile. At the brief's rate, which is
a capture every 5.76 s of an eight-hour shift, one is nearly always waiting. Two tablets work so for
two minutes on clean links of 200 kbps. One saves a photo of 58 KB with each capture, which is 40%
of its link. The other wants a manual of 1 MB, which is 40 s of its link.

Right: files are "sent when the link is free" and "fetched when the link is free", and such a link
"carries 90 MB an hour, or 1,500 photos of 58 KB" (docs/files.md). So the manual arrives, and no
more photos wait than one round's. CONTROL=1 has the region share, so that no capture waits for a
round.
"""

import base64
import os
import time

from bucket import node_on, staged, vectors
from link import DOWN, UP, Link
from rig import status_of

GAP_S, CAPTURES, PHOTO_BYTES, MANUAL_BYTES, BYTES_PER_S = 5.76, 21, 58_000, 1_000_000, 25_000


def main(rig, _):
    node, points = node_on(rig, rig.dir / "store", "--files", rig.dir / "files"), vectors(200, 384)
    rig.load("r", points[:100])
    rig.cli("region", "r", "--captures", "share" if os.environ.get("CONTROL") else "hold")
    (rig.dir / "manual").write_bytes(base64.b64encode(os.urandom(MANUAL_BYTES * 3 // 4)))
    manual = rig.cli("files", "put", "--region", "r", rig.dir / "manual").split()[0]
    up, down = links = [Link(node.port), Link(node.port)]
    sender, reader = rig.tablet("s", up.url, flags=()), rig.tablet("w", down.url, flags=())
    for tablet, link in zip((sender, reader), links, strict=True):
        tablet.sync()
        link.bytes_per_s, link.carried = BYTES_PER_S, [0, 0]

    reader.call("POST", "/v1/files/want", {"names": [manual]})
    began = time.monotonic()
    for n in range(CAPTURES):
        photo = sender.call("POST", "/v1/files", os.urandom(PHOTO_BYTES))["name"]
        sender.add(points[100 + n][None], payload={"photo": photo})
        reader.add(points[150 + n][None])
        time.sleep(max(0, began + (n + 1) * GAP_S - time.monotonic()))

    waiting, offered = sender.status()["pending_files"], (time.monotonic() - began) * BYTES_PER_S
    has_manual = status_of(lambda: reader.call("GET", f"/v1/files/{manual}")) == 200
    print(
        f"{waiting} of {CAPTURES} photos wait, with {up.carried[UP] / offered:.0%} of that link "
        f"used; "
        f"the manual has arrived: {has_manual}, with {down.carried[DOWN] / offered:.0%} of that "
        f"link used"
    )
    return waiting > 5 or not has_manual


staged(main)
