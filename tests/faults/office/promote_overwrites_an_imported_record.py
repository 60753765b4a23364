"""A corrected record is imported over a held capture, and its id is then promoted.

Right: the promotion skips it, as it does after an upsert.
"""

import json

from bucket import staged, vectors


def main(rig, _):
    node, tablet = rig.pair(vectors(20))
    rig.cli("region", "r", "--captures", "hold")
    [id_] = tablet.add(vectors(1, seed=1), payload="raw")
    tablet.sync()

    corrected = {"id": id_, "vector": vectors(1, seed=2)[0].tolist(), "payload": "corrected"}
    file = rig.dir / "corrected.jsonl"
    file.write_text(json.dumps(corrected))
    rig.cli("import", "--region", "r", "--overwrite", file)
    assert node.call("GET", f"/v1/regions/r/records/{id_}")["payload"] == "corrected"

    answer = node.call("POST", "/v1/regions/r/promote", {"ids": [id_]})
    payload = node.call("GET", f"/v1/regions/r/records/{id_}")["payload"]
    print(f"promote answered {answer}, and the record now has {payload}")
    return payload != "corrected"


staged(main)
