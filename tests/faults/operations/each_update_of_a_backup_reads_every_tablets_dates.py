"""Each run of an app that writes before its first sync leaves an object under `dates/`, and the
store keeps 1,024 for each tablet. They never change. But every update of a backup reads each one
from the store and from the backup, and a restore with the old store copies each again while all
nodes are stopped. The brief's fleet has up to 41 million.

Right: an update with nothing new, and a restore of that backup, each make fewer requests for dates
than there are dates. With CONTROL=1 the app isn't opened again between its captures.
"""

import os

from boots import close
from bucket import node_on, staged, vectors

OPENS = 25
LIVE, NIGHTLY, SECOND = "s3://bucket/live", "s3://other/nightly", "s3://bucket/live-2"


def main(rig, bucket):
    node = node_on(rig, LIVE)
    node.call("PUT", "/v1/collection", {"dim": 32})
    tablet = rig.tablet("t", node.url)
    for day in range(OPENS):
        if not os.environ.get("CONTROL"):
            tablet.restart()
        tablet.add(vectors(1, seed=day))
        tablet.sync(60)
    tablet.kill(), close(node)
    rig.cli("backup", "--store", LIVE, NIGHTLY)
    rig.cli("backup", "--store", NIGHTLY, SECOND)

    def requests_for_dates(*command):
        names = []
        bucket.hook = lambda call: names.append(call.name)
        rig.cli(*command)
        return sum("/dates/" in name for name in names)

    update = requests_for_dates("backup", "--store", LIVE, NIGHTLY)
    restore = requests_for_dates("restore", "--store", SECOND, "--lost-store", LIVE)
    print(f"the store has {len(bucket.names('bucket/live/dates/'))} dates, none of them new")
    print(f"the update made {update} requests for them, and the restore {restore}")
    return max(update, restore) >= OPENS


staged(main)
