"""A tablet corrects a capture, so the feed has its id twice. An export of that can't be imported.

Right: "A file that `cellsync export` wrote imports with the same ids, vectors and payloads"
(docs/import.md), and the correction wins. CONTROL=1 gives the first capture another key.
"""

import os

from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    node, tablet = rig.pair(vectors(20))
    for seed, key in enumerate(["j" if os.environ.get("CONTROL") else "k", "k"]):
        tablet.call("POST", "/v1/delete", {"ids": [f"t/{key}"]})
        [id_] = tablet.add(vectors(1, seed=seed + 1), key=key, payload={"take": seed})
        tablet.sync()
    rig.cli("export", "--region", "r", "--captures", rig.dir / "feed.jsonl")
    status, said = attempt(rig, "import", "--region", "copy", "feed.jsonl", "--share-captures")
    print(last_line(said))
    return (
        status != 0 or node.call("GET", f"/v1/regions/copy/records/{id_}")["payload"]["take"] != 1
    )


staged(main)
