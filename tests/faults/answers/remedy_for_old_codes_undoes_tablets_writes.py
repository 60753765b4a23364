"""The status warned of a region's codes, and said to export it, delete its records, and import them
again. That undid whatever tablets had written since the export.

The operator does as the manual says now, while a tablet deletes one capture and corrects another.
Half of its writes are confirmed just before the command, and half are sent only after it.

Right: the deletes and the corrections hold, none is overruled, and the recall is mended.
"""

import json
from pathlib import Path

from boots import delete
from bucket import staged, vectors
from coarse_codes import Upgraded

PHOTO = vectors(1, 64)[0]


def add(tablet, key, note):
    tablet.call("POST", "/v1/add", {"records": [{"key": key, "vector": PHOTO, "payload": note}]})


def main(rig, _):
    manual = Path(__file__).resolve().parents[3] / "docs/operations.md"
    (remedy,) = (it for it in manual.read_text().splitlines() if "warning about codes" in it)
    assert "`cellsync region R --recode`" in remedy, remedy
    assert "import" not in remedy, remedy
    region = Upgraded(rig)
    node, tablet = region.node, region.tablet
    for when in ("sent", "unsent"):
        add(tablet, f"gone-{when}", "deleted"), add(tablet, when, "first")
    tablet.sync(60)

    def write(when):
        delete(tablet, f"gone-{when}"), delete(tablet, when), add(tablet, when, "correction")

    write("sent"), tablet.sync(60), write("unsent")
    before = node.call("GET", "/v1/regions/r")["version"]
    recoding = json.loads(rig.cli("region", "r", "--recode"))
    assert recoding["version"] > before, recoding
    assert recoding["records_left"] == 0, recoding
    status = tablet.sync(60)
    hits = tablet.search(PHOTO, k=100, filter={"$not": {"kind": "part"}})["hits"]
    found = {hit["id"]: hit["payload"] for hit in hits}
    print(f"the tablet finds {found}, with {status['overruled_writes']} overruled writes")
    right = {"t/sent": "correction", "t/unsent": "correction"}
    is_mended = region.measure("recoded", filter={"kind": "part"}) >= 0.95
    return found != right or status["overruled_writes"] > 0 or not is_mended


staged(main)
