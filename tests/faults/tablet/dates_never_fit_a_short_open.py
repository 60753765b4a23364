"""A tablet's calendar is five seconds fast. Its app is opened 300 times offline, and adds a
capture each time. Then each open makes one sync of 10 KB. A survey must look up the date of
every undated open, 16 in a request, and forgets those at a close. So no survey ever ends, and
nothing is uploaded. Needs faketime and unshare.

Right: a sync that is out of bytes goes on from there, and every add reaches the cloud.
"""

import os
import uuid
from pathlib import Path

from bucket import node_on, staged, vectors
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


OPENS = 300


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    tablet.sync(), close(tablet)
    boot(rig, tablet, None if CONTROL else "+5")
    for n in range(OPENS):
        add(tablet, f"k{n}", "x"), tablet.restart()
    pending, limits = [], {"timeout_s": 20, "max_bytes": 10_000}
    for _ in range(40):
        status_of(lambda: tablet.call("POST", "/v1/sync", limits))
        pending.append(tablet.status()["pending"])
        tablet.restart()
    print(f"pending after every fifth sync: {pending[4::5]}")
    return pending[-1] == pending[-20] > 0


staged(main)
