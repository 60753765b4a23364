"""The records are in a sound bucket, and `--files` is a folder whose volume stops answering, as a
network file system may. A named pipe in place of the folder's `identity` stands for that: opening
it never returns. 100 tablets each have one photo to send. Each of their tries leaves a thread of
the node stuck, and within a minute none is left for other work. Deletes, searches and syncs then
get no answer. With CONTROL=1 `identity` is only missing, as when the volume is unmounted. With
RECORDS_IN_A_FOLDER=1 captures stop too. It takes 100 s.

Right: an outage of the store of files stops only files, so captures, deletes and searches go on.
"""

import os
import time
from pathlib import Path

from bucket import node_on, staged
from file_steps import CONTROL, put, vectors
from rig import status_of

TABLETS = 100


def main(rig, _):
    store = rig.dir / "store" if os.environ.get("RECORDS_IN_A_FOLDER") else "s3://bucket/records"
    node = node_on(rig, store, "--files", rig.dir / "files")
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    node.upsert("north", ["a", "b"], vectors(2))
    put(node, b"a manual", "north")
    tablets = [rig.tablet(f"t{n}", node.url, "north", flags=()) for n in range(TABLETS)]
    tablets[0].sync()

    (rig.dir / "files/identity").unlink()
    if not CONTROL:
        os.mkfifo(rig.dir / "files/identity")
    for tablet in tablets[1:]:
        put(tablet, os.urandom(1000))
    time.sleep(60)

    tablets[0].add(vectors(1, seed=1))
    search = {"vector": vectors(1)[0], "k": 1}
    answers = {
        "delete": status_of(lambda: node.change("north", timeout=10, delete=["a"])),
        "sync": status_of(lambda: tablets[0].sync(10)),
        "search": status_of(
            lambda: node.call("POST", "/v1/regions/north/search", search, timeout=10)
        ),
        "health": status_of(lambda: node.call("GET", "/healthz", timeout=5)),
    }
    threads, pending = (
        len(list(Path(f"/proc/{node.process.pid}/task").iterdir())),
        tablets[0].status()["pending"],
    )
    print(f"after 60 s the node has {threads} threads, {pending} capture is pending, and {answers}")
    return set(answers.values()) != {200}


staged(main)
