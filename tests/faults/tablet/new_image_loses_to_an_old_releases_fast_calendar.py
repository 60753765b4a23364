"""A tablet of 0.3.0 whose calendar is fast uploads two captures. It is imaged again with this
release and a right calendar. Offline it deletes one capture and corrects the other, and it
syncs only once the fast times have come. Both writes lose. Ten seconds stand for the hours of a
wrong time zone. Needs faketime, unshare and CELLSYNC_0_3_0_BIN.

Right: an erased tablet's new writes beat its older ones, whichever calendar was wrong.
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
    tablet = rig.tablet("t", node.url)

    def image(program, calendar):
        close(tablet)
        shutil.rmtree(rig.dir / "t")
        tablet.args[0] = program
        boot(rig, tablet, calendar)

    image(os.environ["CELLSYNC_0_3_0_BIN"], None if CONTROL else "+10")
    add(tablet, "gone", "old"), add(tablet, "fixed", "old"), tablet.sync()
    image(node.args[0], None)
    delete(tablet, "gone"), delete(tablet, "fixed"), add(tablet, "fixed", "new")
    time.sleep(11)
    overruled = tablet.sync()["overruled_writes"]
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}; overruled: {overruled}")
    return not here == there == {"t/fixed": "new"}


staged(main)
