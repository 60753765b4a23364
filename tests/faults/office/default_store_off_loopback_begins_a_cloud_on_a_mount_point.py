"""A node with no `--store` serves other machines, as the image does with only `--listen`: its store
is then in the working folder, /var/lib/cellsync. It is restarted while that volume isn't mounted.
Release 0.5.0 refuses to start, as it listens beyond loopback. This one begins a cloud without even
a warning, and confirms a write that is gone once the volume is back.

Right: it refuses to start, or the write is there afterwards. CONTROL=1 names the same store.
"""

import os

from bucket import attempt, staged, vectors
from rig import Node, status_of

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    volume, away = rig.dir / "volume", rig.dir / "away"
    volume.mkdir()
    named = ["--store", "cellsync-store"] if CONTROL else []
    args = ["cloud", *named, "--plain-http"]
    node = Node(args, rig.env, rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / "node.log")
    rig.servers.append(node)
    node.begin_cloud, node.prefix = lambda: False, ["env", "-C", str(volume)]
    attempt(rig, "init", "--store", volume / "cellsync-store")
    node.start()
    node.upsert("r", ["a"], vectors(1))
    node.kill()

    node.args = [*node.args[:-1], f"0.0.0.0:{node.port}", "--advertise", node.url]
    volume.rename(away), volume.mkdir(), node.log.unlink()
    try:
        node.start()
    except RuntimeError:
        assert "has no cloud" in node.log.read_text(), node.log.read_text()
        print("the node refuses to start")
        return False
    print("it starts, with", node.log.read_text().count("WARN"), "warnings")
    node.upsert("r", ["b"], vectors(1, seed=1))
    node.kill()
    volume.rename(rig.dir / "hidden"), away.rename(volume), node.start()
    read = status_of(lambda: node.call("GET", "/v1/regions/r/records/b"))
    print(f"with the volume back, the confirmed record answers {read}")
    return read != 200


staged(main)
