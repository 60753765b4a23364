"""`cellsync export --captures` doesn't end while a region's tablets go on capturing.

A region shares its captures, as is the default, and takes 23 a second. That is 133 tablets which
each make 5,000 in a shift of eight hours. The bucket has S3's usual delays. The export has read the
whole feed within seconds, but it stops only at an empty page, and each page takes long enough for
another capture to arrive. So it writes no file and prints no cursor until the tablets rest.

Right: it ends once it has the captures that were confirmed before it began, and prints a cursor
from which the next export goes on. With CONTROL=1 the tablets rest during the export.
"""

import json
import os
import random
import threading
import time

from bucket import attempt, last_line, node_on, staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"
PER_SECOND, LIMIT_S = 23, 45


def main(rig, bucket):
    node, photos = node_on(rig, "s3://bucket/live"), vectors(3000)
    rig.load("r", photos[:50])
    tablets = [rig.tablet(f"t{number}", node.url, flags=()) for number in range(12)]
    bucket.hook = lambda call: time.sleep(0.02 if call.method == "GET" else 0.04)
    earlier = tablets[0].add(photos[:100])
    tablets[0].sync()
    rest, chance = threading.Event(), random.Random(0)

    def capture():
        due = time.monotonic()
        for photo in photos:
            chance.choice(tablets).add(photo[None])
            due += chance.expovariate(PER_SECOND)
            if rest.wait(max(0, due - time.monotonic())):
                return

    shift = threading.Thread(target=capture)
    shift.start()
    time.sleep(5)
    if CONTROL:
        rest.set()
    began = time.monotonic()
    code, said = attempt(
        rig, "export", "--region", "r", "--captures", "feed.jsonl", limit_s=LIMIT_S
    )
    took = time.monotonic() - began
    rest.set()
    shift.join()
    if code != 0:
        print(
            f"no file after {took:.0f} s, of a feed that had about 200 captures: {last_line(said)}"
        )
        return 1
    written = {json.loads(line)["id"] for line in (rig.dir / "feed.jsonl").read_text().splitlines()}
    missing = set(earlier) - written
    print(
        f"the export ended after {took:.1f} s with {len(written)} captures, and lacks "
        f"{len(missing)}"
    )
    return bool(missing)


staged(main)
