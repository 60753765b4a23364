"""Stores and tablets' folders that releases before 0.4.0 made, kept in tests/faults/frozen.

A script's function `past` is the record of how its archive was made. In it the rig's nodes and
commands are of 0.4.0, the last release to serve older tablets, and `old(...)` names an earlier
command. With CONTROL=1 this release plays the past instead. To make a new script's archive:

    CELLSYNC_0_2_0_BIN=... CELLSYNC_0_3_0_BIN=... CELLSYNC_0_4_0_BIN=... \\
        python tests/faults/lib/frozen.py SCRIPT...

Those are builds of the commits ac708722, 72b5460f and ded54120. An archive is never made again.
"""

import json
import os
import secrets
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import uuid
from pathlib import Path

from boots import close, faketime_library
from rig import BATCH, Node, Tablet, binary

ARCHIVES = Path(__file__).resolve().parents[1] / "frozen"
CONTROL = bool(os.environ.get("CONTROL"))


def old(release):
    """The command of that release, for use in a past."""
    return binary() if CONTROL else os.environ[f"CELLSYNC_{release.replace('.', '_')}_BIN"]


def image(tablet, program):
    """Starts the tablet again with `program`, on an empty folder."""
    close(tablet)
    shutil.rmtree(tablet.args[3])
    tablet.args[0] = program
    tablet.start()


def old_tablet(rig, node, release, name="t", region="r"):
    """A new tablet of that release, for use in a past."""
    token = rig.cli("enroll", name, "--region", region)
    return start_tablet(rig, node, old(release), name, token, name)


def start_tablet(rig, node, program, name, token, folder):
    env = os.environ | {"CELLSYNC_TOKEN": token, "CELLSYNC_LOCAL_KEY": secrets.token_hex(24)}
    args = ["device", "--dir", rig.dir / folder, "--cloud", node.url, "--manual-sync"]
    tablet = Tablet(args, env, env["CELLSYNC_LOCAL_KEY"], rig.dir / f"{name}.log")
    tablet.args[0] = program
    rig.servers.append(tablet)
    tablet.start()
    return tablet


def old_node(rig, release):
    """A node of that release on the rig's store, for use in a past."""
    name = f"node{len(rig.servers)}"
    args = ["cloud", "--store", rig.dir / "store", "--cache", rig.dir / name]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / f"{name}.log")
    node.args[0] = old(release)
    rig.servers.append(node)
    node.start()
    rig.env["CELLSYNC_URL"] = node.url
    return node


def add_many(tablet, count, vectors):
    """Adds captures that compress well: `vectors` in turn, under counted keys."""
    records = [{"key": f"{at:024}", "vector": vectors[at % len(vectors)]} for at in range(count)]
    ids = []
    for at in range(0, count, BATCH):
        ids += tablet.call("POST", "/v1/add", {"records": records[at : at + BATCH]})["ids"]
    return ids


class Thawed:
    """What a past has left beside its folders. `facts` is what it returned."""

    def __init__(self, rig, note):
        self.rig, self.tokens, self.facts = rig, note["tokens"], note["facts"]

    def tablet(self, node, name="t", folder=None):
        """That tablet, upgraded to this release."""
        return start_tablet(self.rig, node, binary(), name, self.tokens[name], folder or name)


def thaw(rig, past):
    """Fills the rig's folder as `past(rig)` left it, without nodes' caches.

    Programs that start afterwards get a calendar that goes on from that moment, so nothing in an
    archive ages or expires.
    """
    archive = ARCHIVES / f"{Path(sys.argv[0]).stem}.tar.xz"
    if CONTROL:
        return Thawed(rig, play(rig, past))
    if os.environ.get("FREEZE"):
        (rig.dir / "note.json").write_text(json.dumps(play(rig, past)))
        with tarfile.open(archive, "x:xz", preset=9) as tar:
            tar.add(rig.dir, ".")
        sys.exit(0)
    with tarfile.open(archive) as tar:
        tar.extractall(rig.dir, filter="data")
    note = json.loads((rig.dir / "note.json").read_text())
    age_s = round(time.time() - note["time"])
    for path in rig.dir.rglob("*"):
        os.utime(path, (path.stat().st_mtime + age_s,) * 2)
    calendar = {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME": f"{-age_s:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    os.environ.update(calendar)
    rig.env |= calendar | {"CELLSYNC_ADMIN_KEY": note["admin_key"]}
    return Thawed(rig, note)


def age_heartbeats(store):
    """Spares a script the 130 s that a node waits to be sure that an older one has stopped."""
    for beat in (store / "nodes").iterdir():
        os.utime(beat, (beat.stat().st_mtime - 140,) * 2)


def ahead(seconds):
    """A calendar for `boots.boot` that is fast by so much."""
    return f"{int(os.environ.get('FAKETIME', 0)) + seconds:+}"


def play(rig, past):
    facts, tokens = past(rig), {}
    for server in rig.servers:
        if isinstance(server, Tablet):
            server.kill()
            tokens[server.log.stem] = server.env["CELLSYNC_TOKEN"]
    for server in rig.servers:
        if isinstance(server, Node):
            close(server)
            shutil.rmtree(server.args[5], ignore_errors=True)
    rig.servers.clear()
    rig.env.pop("CELLSYNC_URL", None)
    for leftover in [*rig.dir.glob("*.log"), *rig.dir.glob("*.npy")]:
        leftover.unlink()
    admin_key = rig.env["CELLSYNC_ADMIN_KEY"]
    return {"time": time.time(), "admin_key": admin_key, "tokens": tokens, "facts": facts}


def freeze(script):
    """Under a boot id of its own, so that the archive is from an earlier boot everywhere."""
    env = os.environ | {"FREEZE": "1", "CELLSYNC_BIN": os.environ["CELLSYNC_0_4_0_BIN"]}
    env["PYTHONPATH"] = str(Path(__file__).resolve().parent)
    with tempfile.NamedTemporaryFile("w") as boot_id:
        print(uuid.uuid4(), file=boot_id, flush=True)
        mount = f'mount --bind {boot_id.name} /proc/sys/kernel/random/boot_id && exec "$@"'
        command = ["unshare", "-rm", "sh", "-c", mount, "sh", sys.executable, "-B", script]
        subprocess.run(command, env=env, check=True)


if __name__ == "__main__":
    for script in sys.argv[1:]:
        freeze(script)
