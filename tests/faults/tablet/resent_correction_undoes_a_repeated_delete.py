"""A tablet corrects a capture, and its folder is backed up. It uploads the correction, which the
back office deletes. The cloud goes back to an earlier backup with `--accept-loss`, and the back
office repeats its delete. The folder is put back. Its correction is lifted over the floor, and
the deleted record is back in the cloud. All calendars are right.

Right: after such a restore, a repeated delete beats what tablets send again.
"""

import os
import shutil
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
    live, new = rig.dir / "live", rig.dir / "new"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "old"), tablet.sync()
    rig.cli("backup", "--store", live, new)
    delete(tablet, "k"), add(tablet, "k", "rejected")
    close(tablet)
    shutil.copytree(rig.dir / "t", rig.dir / "copy")
    tablet.start(), tablet.sync()
    node.change("r", delete=["t/k"])
    close(tablet), close(node)
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    node.change("r", delete=["t/k"])
    if not CONTROL:
        shutil.rmtree(rig.dir / "t")
        (rig.dir / "copy").rename(rig.dir / "t")
    tablet.start(), tablet.sync()
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}")
    return not here == there == {}


staged(main)
