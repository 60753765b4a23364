"""The office upserts a record while the nightly backup runs, and deletes it the next day. The
operator follows "Restore with the old store", and repeats every upsert since the backup began.

The backup had copied that upsert, so the restore doesn't name its id. Neither command says at which
version the backup stands. The repeat brings the deleted record back to the tablet.

Right: the id is named, or a command gives the backup's version. With CONTROL=1 the upsert comes
just after the backup has ended.
"""

import re
import threading

from boots import close
from bucket import attempt, node_on, staged, vectors
from manual import left_out
from steps import CONTROL, move_to


def main(rig, bucket):
    live, nightly, copy = rig.dir / "live", "s3://other/nightly", rig.dir / "copy"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet, once, versions = rig.tablet("t", node.url), threading.Lock(), []

    def upsert():
        versions.append(node.change("r", upsert=[{"id": "x", "vector": vectors(1)[0]}]))

    def meanwhile(call):
        if call.method == "PUT" and not CONTROL and once.acquire(blocking=False):
            upsert()

    bucket.hook = meanwhile
    code, copied = attempt(rig, "backup", "--store", live, nightly)
    assert code == 0, copied
    CONTROL and upsert()
    node.delete("r", ["x"]), tablet.sync(60), close(node)

    rig.cli("backup", "--store", nightly, copy)
    code, said = attempt(rig, "restore", "--store", copy, "--lost-store", live)
    assert code == 0, said
    move_to(node, copy)
    is_told = re.search(rf"version\W+{versions[0]}\b", copied + said) or any(
        it.get("id", "x") == "x" and versions[0] < it.get("before_version", 2**64)
        for it in left_out(said)
    )
    is_told or upsert()
    tablet.sync(60)
    print(f"{copied}\n{said}\nthe tablet finds", found := tablet.ids(vectors(1)[0]))
    return "x" in found


staged(main)
