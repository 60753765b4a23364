"""Two folders of one name write two ids without knowing of each other, and both conflicts are
listed. The manual says to settle a conflict by an upsert or a delete of its id. Where a delete has
won, `cellsync delete` finds "nothing to delete". For the other id, `cellsync import --overwrite` is
the only command that writes a record, and the list takes no notice of it. Both stay listed. With
CONTROL=1 the same writes go over HTTP.

Right: a conflict is listed only until anyone writes its id again.
"""

import json

from bucket import staged
from file_steps import CONTROL, cloud, lines, vectors


def add(tablet, key, seed):
    tablet.call("POST", "/v1/add", {"records": [{"key": key, "vector": vectors(1, seed=seed)[0]}]})


def main(rig, _):
    node = cloud(rig, north="hold")
    token = rig.cli("enroll", "t", "--region", "north")
    lost, spare = (rig.tablet_on(folder, node.url, token, ["--manual-sync"]) for folder in "ab")
    add(lost, "deleted", 1)
    add(lost, "replaced", 2)
    spare.call("POST", "/v1/delete", {"ids": ["t/deleted"]})
    add(spare, "replaced", 3)
    spare.sync()
    lost.sync()

    def listed():
        return sorted(line["id"] for line in lines(rig.cli("conflicts", "--region", "north")))

    assert listed() == ["t/deleted", "t/replaced"]

    record = {"id": "t/replaced", "vector": vectors(1)[0].tolist()}
    if CONTROL:
        node.change("north", upsert=[record], delete=["t/deleted"])
    else:
        print(rig.cli("delete", "--region", "north", "t/deleted", "--yes"))
        (rig.dir / "one.jsonl").write_text(json.dumps(record) + "\n")
        print(rig.cli("import", "--region", "north", "--overwrite", rig.dir / "one.jsonl"))
    print(f"still listed: {listed()}")
    return bool(listed())


staged(main)
