"""The store of files refuses writes, as a full or frozen bucket does. A tablet asks before each
upload whether the node would take a file, but that question only reads the store, so the answer is
yes. The tablet sends the whole photo, gets 503, and begins again. So its link of 200 kbps is mostly
taken by photos that are thrown away. With CONTROL=1 the store fails reads too. It takes three
minutes.

Right: after 60 s of that, the tablet sends under 1 MB in two minutes, a third of its link.
"""

import os
import time

from bucket import error, staged
from file_steps import CONTROL, cloud, put, sync_files
from link import UP, Link


def main(rig, bucket):
    node = cloud(rig, "s3://bucket/files", north="share")
    link = Link(node.port)
    link.bytes_per_s = 25_000
    tablet = rig.tablet("t", link.url, "north", flags=())
    put(tablet, b"the first photo")
    sync_files(tablet)

    refusal = error(403, "AccessDenied")
    bucket.hook = lambda call: refusal if CONTROL or call.method == "PUT" else None
    for _ in range(10):
        put(tablet, os.urandom(250_000))
    time.sleep(60)
    before = link.carried[UP]
    time.sleep(120)
    sent, status = link.carried[UP] - before, tablet.status()
    print(status["last_error"])
    print(
        f"{sent / 1e6:.2f} MB sent in two minutes, and {status['pending_files']} of 10 photos "
        f"pending"
    )
    return sent > 1e6


staged(main)
