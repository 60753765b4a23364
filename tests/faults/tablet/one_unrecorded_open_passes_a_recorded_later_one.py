"""One tablet with one folder deletes a capture offline, with a right calendar. Its battery runs
flat, and it boots in 1970. It adds the correction and syncs. The cloud records that open's
date, and the link drops before the reply. At its next boot its calendar is 12 s slow. The
survey moves the delete by that error, past the recorded date of the correction, which it then
ends. Needs faketime and unshare.

Right: a tablet's own writes take effect in their order, and an add stays until it is deleted.
"""

import os
import time
import uuid
from pathlib import Path

from bucket import node_on, staged, vectors
from link import Link
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))
PHOTO = vectors(1, seed=1)[0]


def close(server):
    server.process.terminate()
    server.process.wait()


def boot(rig, server, calendar=None):
    """Starts it as after a reboot: in a mount namespace of its own, with a new boot id."""
    name = rig.dir / str(uuid.uuid4())
    name.write_text(name.name + "\n")
    script = f'mount --bind {name} /proc/sys/kernel/random/boot_id && exec "$@"'
    server.prefix = ["unshare", "-rm", "sh", "-c", script, "sh"]
    if calendar:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        server.prefix += ["env", f"LD_PRELOAD={library}", f"FAKETIME={calendar}"]
        server.prefix += ["FAKETIME_DONT_FAKE_MONOTONIC=1"]
        # A kill would leave faketime's files in /dev/shm.
        server.kill = lambda: close(server)
    server.start()


def add(tablet, key, note):
    tablet.call("POST", "/v1/add", {"records": [{"key": key, "vector": PHOTO, "payload": note}]})


def delete(tablet, key):
    tablet.call("POST", "/v1/delete", {"ids": [f"t/{key}"]})


def found(server, path="/v1/search"):
    hits = server.call("POST", path, {"vector": PHOTO, "k": 100})["hits"]
    return {hit["id"]: hit["payload"] for hit in hits if hit["id"] != "a"}


def main(rig, bucket):
    node = node_on(rig, "s3://b/store")
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    add(tablet, "k", "old"), tablet.sync()
    tablet.restart()
    delete(tablet, "k"), close(tablet)
    time.sleep(3)
    boot(rig, tablet, "@1970-01-02 00:00:00")
    add(tablet, "k", "new")

    def cut(call):
        link.online &= not (call.method == "PUT" and "/dates/" in call.name)

    if not CONTROL:
        bucket.hook = cut
        status_of(lambda: tablet.sync(3))
    close(tablet)
    time.sleep(9)
    bucket.hook, link.online = lambda call: None, True
    boot(rig, tablet, "-12")
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/k": "new"}


staged(main)
