"""An import of a reordered export of the feed keeps a capture and drops its correction.

The export is sorted newest first, and saved with times as pandas writes them: whole milliseconds in
JSON, or with no zone in CSV. The import can't read those, so it doesn't check their order.

Right: the correction is imported. With CONTROL=1 the times keep the export's spelling.
"""

import json
import os
import time

import pandas as pd
from bucket import last_line, staged, vectors


def main(rig, _):
    points, is_wrong = vectors(3), False
    node, tablet = rig.pair(points[:1])
    for at, state in enumerate(["mistaken", "corrected"], 1):
        tablet.call("POST", "/v1/delete", {"ids": ["t/a"]})
        tablet.add(points[at : at + 1], key="a", payload={"state": state})
        tablet.sync()
        time.sleep(1.1)
    rig.cli("export", "--region", "r", "--captures", rig.dir / "feed.jsonl")
    lines = (rig.dir / "feed.jsonl").read_text().splitlines()
    frame = pd.DataFrame(map(json.loads, lines)).sort_values("time", ascending=False)
    if not os.environ.get("CONTROL"):
        frame["time"] = pd.to_datetime(frame["time"], format="ISO8601").dt.tz_localize(None)
    frame.to_json(rig.dir / "sorted.jsonl", orient="records", lines=True)
    frame["payload"] = frame["payload"].map(json.dumps)
    frame.to_csv(rig.dir / "sorted.csv", index=False)
    for region in ("jsonl", "csv"):
        said = rig.cli(
            "import", "--region", region, rig.dir / f"sorted.{region}", "--share-captures"
        )
        payload = node.call("GET", f"/v1/regions/{region}/records/t%2Fa")["payload"]
        print(f"{last_line(said)}, and the record has {payload}")
        is_wrong |= payload != {"state": "corrected"}
    return is_wrong


staged(main)
