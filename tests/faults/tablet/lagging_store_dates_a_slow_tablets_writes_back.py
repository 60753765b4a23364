"""The machine of a cloud on a folder is off for ten seconds, so the store's time lags by that for
good. A tablet uploads two captures, and is imaged again with a calendar that is a day behind.
Offline it deletes one and corrects the other, and later it syncs in that same open. The median
of the three clocks is the lagging store's, so both writes are dated before the captures, and
lose. Ten seconds stand for all the cloud's outages so far. Needs faketime and unshare.

Right: an erased tablet's new writes beat its older ones, even if its calendar is behind.
"""

import os
import shutil
import time
import uuid
from pathlib import Path

from bucket import node_on, staged, vectors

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


def main(rig, _):
    node = node_on(rig, rig.dir / "store")
    node.upsert("r", ["a"], vectors(1))
    if not CONTROL:
        close(node)
        time.sleep(10)
        boot(rig, node)
    tablet = rig.tablet("t", node.url)
    add(tablet, "gone", "old"), add(tablet, "fixed", "old"), tablet.sync()
    close(tablet)
    shutil.rmtree(rig.dir / "t")
    boot(rig, tablet, "-1d")
    delete(tablet, "gone"), delete(tablet, "fixed"), add(tablet, "fixed", "new")
    time.sleep(15)
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/fixed": "new"}


staged(main)
