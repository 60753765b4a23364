"""After a restore, promoting an old tablet's carried capture shares the one that replaced it.

A tablet of 0.2.0 captures a key. A snapshot from before is put back, and a replacement captures the
key there. `restore --lost-store` then adds the first capture to the end of the feed. A job that
chooses it must not share the replacement's, which it had rejected. The cloud gave both one time.

Right: the chosen capture's order sorts lower, and promoting it is skipped. The replacement's own
order promotes that. With CONTROL=1 the tablets are of this release.
"""

import json
import os
import shutil
import time

from boots import add
from bucket import node_on, staged, vectors


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    rig.cli("enroll", "t", "--region", "r")

    def capture(folder, note):
        token = rig.cli("enroll", "t", "--region", "r", "--replace")
        tablet = rig.tablet_on(folder, node.url, token, ["--manual-sync"])
        if not os.environ.get("CONTROL"):
            tablet.kill()
            shutil.rmtree(rig.dir / folder)
            tablet.args[0] = os.environ["CELLSYNC_0_2_0_BIN"]
            tablet.start()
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
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()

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
