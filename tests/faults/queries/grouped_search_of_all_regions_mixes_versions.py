"""The cloud's POST /v1/search with group_by mixes versions of a region, and shows one record twice.

Twelve assets have a burst of 60 photos each. The back office keeps moving one photo from one
asset's name to another's by patches, each of which also writes a counter into its payload.
Meanwhile a client asks POST /v1/search with group_by. Bursts make that search take several rounds,
and each round reads the region's newest version. So one answer has the photo two or more times,
under different payloads, and has payloads that were written after the version that it names.

Right: the hits of one answer are distinct, and each is in the version that the answer names.
CONTROL=1 asks /v1/regions/r/search instead, under the same patches.
"""

import os
import sys
import threading
import time

import numpy as np
from rig import Rig, unit

PATH = "/v1/regions/r/search" if os.environ.get("CONTROL") else "/v1/search"


def main(rig):
    rng, node = np.random.default_rng(1), rig.node()
    query = unit(rng.normal(size=64))
    for asset in range(12):
        burst = unit(unit(rng.normal(size=64)) + 0.002 * rng.normal(size=(60, 64)))
        payload = {"asset": f"A{asset}"}
        records = [
            {"id": f"{asset}-{n}", "vector": it, "payload": payload} for n, it in enumerate(burst)
        ]
        node.change("r", upsert=records)
    photo = {"id": "photo", "vector": query, "payload": {"asset": "BRK-0", "edit": 0}}
    written_in, done = {0: node.change("r", upsert=[photo])}, threading.Event()

    def patch():
        for edit in range(1, 2000):
            if done.wait(0.02):
                return
            payload = {"asset": f"BRK-{edit % 2}", "edit": edit}
            written_in[edit] = node.change("r", patch=[{"id": "photo", "payload": payload}])

    patcher = threading.Thread(target=patch)
    patcher.start()
    answers, end = [], time.monotonic() + 20
    try:
        while time.monotonic() < end and len(answers) < 500:
            answers.append(node.call("POST", PATH, {"vector": query, "group_by": "asset"}))
    finally:
        done.set()
        patcher.join()
    assert len(written_in) > 5, "too few patches"
    twice, newer = [], 0
    for answer in answers:
        edits = [hit["payload"]["edit"] for hit in answer["hits"] if hit["id"] == "photo"]
        versions = [written_in[edit] for edit in edits]
        newer += any(version > answer["versions"]["r"] for version in versions)
        if len(edits) > 1:
            twice.append(f"named {answer['versions']['r']}, has the photo of versions {versions}")
    print(
        f"of {len(answers)} answers under {len(written_in)} patches, {len(twice)} had one record "
        f"twice "
        f"and {newer} a write from after their version: {twice[:2]}"
    )
    return bool(twice or newer)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
