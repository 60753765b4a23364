"""The machine of a cloud of 0.3.0 on a folder is off for ten seconds, so the store's time lags by
that for good. Such a node doesn't tell its calendar, and a tablet counts the store's time
twice. A tablet deletes a capture offline and is mislaid. Its replacement syncs and corrects the
capture, which gets the store's time. The first tablet turns up, and its older delete ends the
correction. Every calendar is right. Needs unshare and CELLSYNC_0_3_0_BIN.

Right: with right calendars, one name's writes take effect in the order in which they were made.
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
    close(node)
    shutil.rmtree(rig.dir / "store")
    shutil.rmtree(node.args[node.args.index("--cache") + 1])
    node.args[0] = os.environ["CELLSYNC_0_3_0_BIN"]
    node.start()
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    add(lost, "k", "old"), lost.sync()
    if not CONTROL:
        close(node)
        time.sleep(10)
        boot(rig, node)
    lost.restart()
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync()
    delete(lost, "k")
    time.sleep(3)
    delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    lost.sync(), spare.sync()
    here, there = found(spare), found(node, "/v1/regions/r/search")
    print(f"the replacement finds {here}, and the cloud {there}")
    return not here == there == {"t/k": "new"}


staged(main)
