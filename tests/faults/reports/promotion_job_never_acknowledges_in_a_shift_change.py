"""The manual's promotion job never leaves its loop while tablets drain their backlogs.

`Cloud.captures` stops only at an empty page. With 40 tablets uploading to a region that holds its
captures, hardly a page is empty, so the job follows the feed in small pages and doesn't reach its
`ack`.

Right: the loop ends once it has the captures that were confirmed before it began. With CONTROL=1
the links are cut before the job starts.
"""

import os
import time

from bucket import node_on, staged, vectors
from link import Link

from cellsync.cloud import Cloud

CONTROL = os.environ.get("CONTROL") == "1"
LIMIT_S = 30


def main(rig, bucket):
    node, photos = node_on(rig, "s3://bucket/live"), vectors(3000)
    rig.load("r", photos[:50])
    rig.cli("region", "r", "--captures", "hold")
    links = [Link(node.port) for _ in range(40)]
    for number, link in enumerate(links):
        link.online, link.bytes_per_s = (
            False,
            2000 + 25 * number,
        )  # about 200 kbps, scaled to these short vectors
        rig.tablet(f"t{number}", link.url, flags=()).add(photos)
    bucket.hook = lambda call: time.sleep(0.02 if call.method == "GET" else 0.04)
    for link in links:
        link.online = True
        time.sleep(0.13)
    time.sleep(12)
    for link in links:
        link.online = not CONTROL

    os.environ.update({name: rig.env[name] for name in ("CELLSYNC_URL", "CELLSYNC_ADMIN_KEY")})
    cloud, cursor = Cloud(), None
    for _ in range(5):  # one run may meet an empty page by chance
        began = time.monotonic()
        for pages, page in enumerate(cloud.captures("r", after=cursor, read_ahead=True), 1):
            cursor = page.next
            if time.monotonic() - began > LIMIT_S:
                print(
                    f"still in the loop after {LIMIT_S} s and {pages} pages, the last of "
                    f"{len(page.captures)} captures"
                )
                return 1
        assert cursor, "no capture has arrived"
        cloud.ack("r", cursor)
    print("five runs of the job ended and acknowledged")
    return None


staged(main)
