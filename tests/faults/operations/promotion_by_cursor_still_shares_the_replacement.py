"""After a restore, promoting an old tablet's carried capture shares the one that replaced it.

A tablet of 0.2.0 captures a key. A snapshot from before is put back, and a replacement captures the
key there. `restore --lost-store` then adds the first capture to the end of the feed. A job that
chooses it, and promotes with its page's cursor, shares the replacement's, which it had rejected.

Right: an id means its last capture before the cursor, so the id is skipped.
"""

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
    node = node_on(rig, rig.dir / "snapshot")

    after = ""
    for note in ("rejected", "chosen"):
        page = node.call("GET", f"/v1/regions/r/captures?limit=1{after}")
        assert page["captures"][0]["payload"] == note, page
        after = f"&after={page['next']}"
    asked = {"ids": ["t/pole-17"], "cursor": page["next"]}
    if not node.call("POST", "/v1/regions/r/promote", asked)["promoted"]:
        return False
    payload = node.call("GET", "/v1/regions/r/records/t%2Fpole-17")["payload"]
    print(f"the job chose 'chosen', and the record has {payload!r}")
    return payload != "chosen"


staged(main)
