"""A tablet deletes a capture offline and is mislaid. Its replacement corrects that capture, and
the cloud confirms it. The cloud goes back to a backup with `--accept-loss`, and the back office
repeats a delete of another of the name's captures. The mislaid tablet syncs first. Its delete
is lifted over the floor, and ends the later correction that the replacement sends again. All
calendars are right.

Right: with right calendars, a lost tablet's old writes don't beat its replacement's.
"""

import os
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
    token = rig.cli("enroll", "t", "--region", "r")
    lost = rig.tablet_on("lost", node.url, token, ["--manual-sync"])
    add(lost, "k", "old"), add(lost, "other", "rejected"), lost.sync()
    rig.cli("backup", "--store", live, new)
    delete(lost, "k"), close(lost)
    spare = rig.tablet_on("spare", node.url, token, ["--manual-sync"])
    spare.sync()
    delete(spare, "k"), add(spare, "k", "new"), spare.sync()
    close(node)
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start(), lost.start()
    node.change("r", delete=["t/other"])
    for tablet in [spare, lost, spare] if CONTROL else [lost, spare]:
        tablet.sync()
    here, there = found(spare), found(node, "/v1/regions/r/search")
    print(f"the replacement finds {here}, and the cloud {there}")
    return not here == there == {"t/k": "new"}


staged(main)
