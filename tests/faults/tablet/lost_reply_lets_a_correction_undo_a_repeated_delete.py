"""A tablet uploads a correction, and the link drops before the reply. The back office deletes it.
The cloud goes back to an earlier backup with `--accept-loss`, and the back office repeats its
delete before it lets tablets in. The tablet lifts the correction over the floor, and the
deleted record is back in the cloud. It has one folder and a right calendar.

Right: after such a restore, a repeated delete beats what tablets send again.
"""

import os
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
    live, new = "s3://b/live", "s3://b/new"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    add(tablet, "k", "old"), tablet.sync()
    rig.cli("backup", "--store", live, new)
    delete(tablet, "k"), tablet.sync()
    add(tablet, "k", "rejected")

    def cut(call):
        link.online &= b"rejected" not in call.body

    if not CONTROL:
        bucket.hook = cut
    status_of(lambda: tablet.sync(4))
    assert len(node.feed("r")) == 2
    node.change("r", delete=["t/k"])
    close(node)
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(live)] = new
    node.start()
    node.change("r", delete=["t/k"])
    bucket.hook, link.online = lambda call: None, True
    tablet.sync()
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}")
    return not here == there == {}


staged(main)
