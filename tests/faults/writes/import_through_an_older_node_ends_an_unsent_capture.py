"""During an upgrade, a node of 0.4.0 runs beside one of this release. Ten tablets of ten regions
each have a short sync, in which a delete goes up ahead of an older capture. The office then imports
each such capture's id.

An admin write should lose to what a tablet has yet to send. In the regions that the older node
writes, the capture loses, and is not listed.

Right: each capture wins or is listed, or the two nodes don't run together. With CONTROL=1 both run
this release. It needs the program of 0.4.0 in CELLSYNC_0_4_0_BIN.
"""

import json
import os
import time

from boots import PHOTO, add, close
from bucket import attempt, staged, vectors
from rig import status_of
from steps import CONTROL


def main(rig, _):
    older, node, rows, lost = rig.node(), rig.node(), rig.dir / "rows.jsonl", []
    close(older), close(node)
    older.args[0] = older.args[0] if CONTROL else os.environ["CELLSYNC_0_4_0_BIN"]
    try:
        older.start(), node.start(), time.sleep(3)
    except RuntimeError:
        return print("a node is refused")

    for region in (f"r{n}" for n in range(10)):
        node.upsert(region, ["a"], vectors(1))
        tablet = rig.tablet_on(
            region, node.url, rig.cli("enroll", region, "--region", region), ["--manual-sync"]
        )
        (
            add(tablet, "gone", "deleted"),
            tablet.sync(60),
            tablet.add(vectors(500)),
            add(tablet, "k", "unsent"),
        )
        tablet.call("POST", "/v1/delete", {"ids": [f"{region}/gone"]})
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10_000}))
        assert 0 < tablet.status()["pending"] < 502

        rows.write_text(
            json.dumps({"id": f"{region}/k", "vector": PHOTO.tolist(), "payload": "the office's"})
            + "\n"
        )
        attempt(rig, "import", "--region", region, "--overwrite", rows)
        status = tablet.sync(60)
        if (
            node.call("GET", f"/v1/regions/{region}/records/{region}%2Fk")["payload"] != "unsent"
            and not status["conflicts"]
        ):
            lost.append(status["overruled_writes"])
        close(tablet)
    print(
        f"{len(lost)} of 10 unsent captures lost with no conflict listed; their tablets count "
        f"{lost} overruled writes"
    )
    return bool(lost)


staged(main)
