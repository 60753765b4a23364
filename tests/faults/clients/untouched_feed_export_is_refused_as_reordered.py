"""An untouched export of the feed is refused as reordered, if two nodes' clocks differ.

A capture reaches a node whose clock is 20 s fast, and its correction reaches another soon after.
The feed's `time` is each node's own, so it runs backwards.

Right: a file that `export` wrote imports, with each id's last capture. With CONTROL=1 the clocks
agree.
"""

import os

from boots import add, close, delete, faketime_library
from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    (node, tablet), fast = rig.pair(vectors(1)), rig.node()
    if not os.environ.get("CONTROL"):
        close(fast)
        fast.prefix = ["env", f"LD_PRELOAD={faketime_library()}", "FAKETIME=+20s"]
        fast.prefix += ["FAKETIME_DONT_FAKE_MONOTONIC=1"]
        fast.kill = lambda: close(fast)
        fast.start()
    for reached, other, note in ((fast, node, "mistaken"), (node, fast, "corrected")):
        # With both up, one may log the other's writes.
        close(other)
        close(reached)
        reached.start()
        close(tablet)
        tablet.args[tablet.args.index("--cloud") + 1] = reached.url
        tablet.start()
        delete(tablet, "k")
        add(tablet, "k", note)
        tablet.sync()
    rig.cli("export", "--region", "r", "--captures", rig.dir / "feed.jsonl")
    status, said = attempt(rig, "import", "--region", "copy", "feed.jsonl", "--share-captures")
    print(last_line(said))
    if status:
        return True
    return node.call("GET", "/v1/regions/copy/records/t%2Fk")["payload"] != "corrected"


staged(main)
