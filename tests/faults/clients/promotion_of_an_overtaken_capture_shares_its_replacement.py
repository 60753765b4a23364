"""After a restore, promoting an old tablet's carried capture shares the one that replaced it.

A tablet of 0.2.0 captures a key. A snapshot from before is put back, and a replacement captures the
key there. `restore --lost-store` then adds the first capture to the end of the feed. A job that
chooses it must not share the replacement's, which it had rejected. The cloud gave both one time.

Right: the chosen capture's order sorts lower, and promoting it is skipped. The replacement's own
order promotes that.
"""

import json
import shutil
import time

from boots import add
from bucket import node_on, staged, vectors
from frozen import image, old, thaw


def past(rig):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    rig.cli("enroll", "t", "--region", "r")

    def capture(folder, note):
        token = rig.cli("enroll", "t", "--region", "r", "--replace")
        tablet = rig.tablet_on(folder, node.url, token, ["--manual-sync"])
        image(tablet, old("0.2.0"))
        tablet.sync()
        add(tablet, "pole-17", note)
        tablet.sync()
        tablet.kill()
        node.kill()

    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    capture("first", "chosen")
    time.sleep(3)
    node = node_on(rig, snapshot)
    capture("replacement", "rejected")


def main(rig, _):
    thaw(rig, past)
    rig.cli("restore", "--store", rig.dir / "snapshot", "--lost-store", rig.dir / "live")
    node_on(rig, rig.dir / "snapshot")

    rejected, chosen = map(json.loads, rig.cli("captures", "--region", "r").splitlines())
    assert [rejected["payload"], chosen["payload"]] == ["rejected", "chosen"]

    def promote(entry):
        said = rig.cli("promote", "--region", "r", entry["id"], "--order", entry["order"])
        rig.cli("export", "--region", "r", out := rig.dir / "shared.jsonl")
        records = map(json.loads, out.read_text().splitlines())
        shared = [record["payload"] for record in records if record["id"] == entry["id"]]
        print(entry["payload"], entry["order"], said, shared)
        return bool(json.loads(said)["promoted"]), shared

    found = json.loads(rig.cli("lookup", "--region", "r", "t/pole-17", "--writes"))
    orders = [write["order"] for write in found["writes"] if write["kind"] == "add"]
    assert orders == [chosen["order"], rejected["order"]] == sorted(orders), found
    return promote(chosen) != (False, []) or promote(rejected) != (True, ["rejected"])


staged(main)
