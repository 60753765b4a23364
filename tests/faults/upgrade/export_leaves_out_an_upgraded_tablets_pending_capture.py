"""A tablet of 0.2.0 adds a key in region r, is moved to s, and uses the key again there, offline.
It is upgraded, and its captures are exported. The export takes the higher time for the later
capture, but a converted write's time is only its number in its own region's log. So it writes the
old capture, and leaves out in silence the pending one, of which there is no other copy.

Right: an export has every pending capture. CONTROL=1 uses another key in s.
"""

import json
import os
import shutil

from bucket import staged, vectors
from rig import binary


def main(rig, _):
    node, tablet = rig.pair(vectors(20))
    tablet.kill()
    shutil.rmtree(rig.dir / "t")
    tablet.args[0] = os.environ["CELLSYNC_0_2_0_BIN"]
    tablet.start()
    tablet.add(vectors(3, seed=1), payload="other")
    tablet.add(vectors(1, seed=2), key="k", payload="old")
    tablet.sync()
    node.upsert("s", ["a"], vectors(1))
    node.call("PUT", "/v1/devices/t", {"regions": ["s"]})
    tablet.sync()
    tablet.add(vectors(1, seed=3), key="j" if os.environ.get("CONTROL") else "k", payload="new")
    tablet.args[0] = binary()
    tablet.restart()
    assert tablet.status()["pending"] == 1
    tablet.kill()

    out = rig.dir / "captures.jsonl"
    rig.cli("export", "--device", rig.dir / "t", out)
    payloads = [json.loads(line)["payload"] for line in out.read_text().splitlines()]
    print(f"the export has {payloads}")
    return "new" not in payloads


staged(main)
