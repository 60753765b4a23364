"""One job upserts pages of a manual, while an operator runs `cellsync delete --filter` for that
manual.

The command ends with "deleted N at version W; version V has them". But it reads V before it lists
the records, so V lacks those that arrived in between. A rollback to V, which the manual gives as
the way to undo the command, doesn't bring them back.

Right: the version that the command names has every record that it deleted.
With CONTROL=1 no job writes meanwhile.
"""

import os
import re
import threading

from bucket import staged, vectors

FILTER = {"manual": "ups-3"}


def main(rig, _):
    node, vector, versions, stop = rig.node(), vectors(1)[0], {}, threading.Event()

    def upsert():
        id = f"page-{len(versions)}"
        versions[id] = node.change("r", upsert=[{"id": id, "vector": vector, "payload": FILTER}])

    def job():
        while not stop.is_set() and len(versions) < 5000 and not os.environ.get("CONTROL"):
            upsert()

    def ids():
        return {
            it["id"] for it in node.call("POST", "/v1/regions/r/list", {"limit": 10_000})["records"]
        }

    lacking, rounds = 0, 5
    for _ in range(rounds):
        upsert(), stop.clear()
        before, known = ids(), len(versions)
        (writer := threading.Thread(target=job)).start()
        said = rig.cli("delete", "--region", "r", "--filter", '{"manual": "ups-3"}', "--yes")
        stop.set(), writer.join()
        deleted = (before | set(list(versions)[known:])) - ids()
        rig.cli("rollback", "--region", "r", re.search(r"version (\d+) has them", said)[1])
        lacking += len(deleted - ids())
    print(f"in {rounds} runs, the named versions lacked {lacking} of the deleted records")
    return lacking > 0


staged(main)
