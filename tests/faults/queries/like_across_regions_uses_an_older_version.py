"""The back office keeps replacing the vector of record q, and deleting q. Meanwhile `POST
/v1/search` asks for records like q. It reads q from one version, and then searches and names a
later one. So an answer names a version in which q is deleted, or ranks that version's records by a
vector that q no longer has there.

Right: the answer fits the version that it names. CONTROL=1 asks the region's own search instead.
"""

import os
import threading
import time

from bucket import node_on, staged, vectors
from rig import Refused

CONTROL = bool(os.environ.get("CONTROL"))
PATH = "/v1/regions/r/search" if CONTROL else "/v1/search"


def main(rig, bucket):
    nodes = [node_on(rig, "s3://b/p") for _ in range(2)]
    twins = dict(zip("ab", vectors(2), strict=False))
    nodes[0].upsert("r", list(twins), list(twins.values()))
    bucket.hook = lambda call: time.sleep(0.005)
    twin_at, answers, end = {0: None}, [], time.monotonic() + 15

    def ask(node):
        while time.monotonic() < end:
            try:
                found = node.call("POST", PATH, {"like": {"id": "q", "region": "r"}, "k": 1})
            except Refused:
                continue
            if found["complete"]:
                answers.append((found["versions"]["r"], found["hits"][0]["id"]))

    readers = [threading.Thread(target=ask, args=(node,)) for node in nodes * 2]
    for reader in readers:
        reader.start()
    while time.monotonic() < end:
        for twin, vector in twins.items():
            twin_at[nodes[0].change("r", upsert=[{"id": "q", "vector": vector}])] = twin
            time.sleep(0.1)
        twin_at[nodes[0].change("r", delete=["q"])] = None
        time.sleep(0.1)
    for reader in readers:
        reader.join()

    assert len(answers) >= 10
    pairs = [(twin_at[max(at for at in twin_at if at <= version)], hit) for version, hit in answers]
    deleted = sum(twin is None for twin, _ in pairs)
    replaced = sum(twin not in (None, hit) for twin, hit in pairs)
    print(
        f"of {len(pairs)} answers, {deleted} name a version without q, and {replaced} have the "
        f"wrong best hit"
    )
    return bool(deleted or replaced)


staged(main)
