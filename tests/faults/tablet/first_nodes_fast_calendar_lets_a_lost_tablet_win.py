"""A cloud is begun on a node whose calendar is a day fast. The store's time starts from that, so
the one wrong clock has two votes of three, and a tablet with a right calendar dates its
captures a day ahead. The node's calendar is set right. Later the tablet deletes a capture
offline and is mislaid, and its replacement corrects that capture. The tablet turns up, and its
older delete is dated above the correction and ends it. Needs faketime and unshare.

Right: one wrong clock is outvoted, and a lost tablet's old writes don't beat its replacement's.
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
    boot(rig, node, None if CONTROL else "+1d")
    node.upsert("r", ["a"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "r")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    add(lost, "k", "old"), lost.sync()
    close(node)
    boot(rig, node)
    lost.sync()
    lost.restart()
    delete(lost, "k")
    time.sleep(3)
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync()
    delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    lost.sync(), spare.sync()
    here, there = found(spare), found(node, "/v1/regions/r/search")
    print(f"the replacement finds {here}, and the cloud {there}")
    return not here == there == {"t/k": "new"}


staged(main)
