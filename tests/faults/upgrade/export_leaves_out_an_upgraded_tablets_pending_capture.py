"""A tablet of 0.2.0 adds a key in region r, is moved to s, and uses the key again there, offline.
It is upgraded, and its captures are exported. The export takes the higher time for the later
capture, but a converted write's time is only its number in its own region's log. So it writes the
old capture, and leaves out in silence the pending one, of which there is no other copy.

Right: an export has every pending capture.
"""

import json

from bucket import staged, vectors
from frozen import image, old, thaw


def past(rig):
    node, tablet = rig.pair(vectors(20))
    image(tablet, old("0.2.0"))
    tablet.add(vectors(3, seed=1), payload="other")
    tablet.add(vectors(1, seed=2), key="k", payload="old")
    tablet.sync()
    node.upsert("s", ["a"], vectors(1))
    node.call("PUT", "/v1/devices/t", {"regions": ["s"]})
    tablet.sync()
    tablet.add(vectors(1, seed=3), key="k", payload="new")


def main(rig, _):
    thawed = thaw(rig, past)
    tablet = thawed.tablet(rig.node())
    assert tablet.status()["pending"] == 1
    tablet.kill()

    out = rig.dir / "captures.jsonl"
    rig.cli("export", "--device", rig.dir / "t", out)
    payloads = [json.loads(line)["payload"] for line in out.read_text().splitlines()]
    print(f"the export has {payloads}")
    return "new" not in payloads


staged(main)
