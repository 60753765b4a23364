"""A delete that returns during a passing read error leaves its captures in the tablet's answers.

A tablet's 100 shared captures have come back from the cloud, so its replica answers for them. It
goes offline, and the app deletes them. During that call the disk refuses reads of the replica, and
afterwards it gives the same bytes again. (The files are cut short for the length of the call, which
raises the same SIGBUS as a refused sector, and are then put back.)

The delete looks its keys up in the replica, takes "can't be read" for "isn't there", and so hides
nothing. Nothing looks again. Once the disk is well, searches say `complete: true` and return the
deleted captures, and so does `get`, until the tablet next syncs.

Right (promise 3): once the delete has returned, no answer has those captures. It may also fail.
"""

import os
import time

import numpy as np
from bucket import staged
from rig import status_of, unit

rng = np.random.default_rng(2)
base, captures = unit(rng.normal(size=(5000, 16))), unit(rng.normal(size=(100, 16)))


def returned(tablet, ids):
    """How many of the captures are found by their own vectors, once answers are complete."""
    for _ in range(8):
        tablet.settle()
        answers = [tablet.search(vector) for vector in captures]
        if all(answer["complete"] for answer in answers):
            break
        time.sleep(0.5)
    found = sum(
        id_ in [hit["id"] for hit in answer["hits"]]
        for id_, answer in zip(ids, answers, strict=False)
    )
    return found, answers[-1]["complete"]


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 16, "metric": "cosine"})
    rig.load("r", base)
    for name in [
        "t0",
        "t1",
        "t2",
    ]:  # upkeep may chance to run during the fault, so it has three tries
        tablet = rig.tablet(name, node.url)
        ids = tablet.add(captures)
        tablet.sync()
        tablet.settle()
        node.call("GET", f"/v1/regions/r/records/{ids[0]}")  # the region shares its captures
        assert returned(tablet, ids) == (len(ids), True)

        files = (
            [] if os.environ.get("CONTROL") else (rig.dir / name).glob("index/r/replica/**/0*.*")
        )
        contents = {file: file.read_bytes() for file in files}
        for file in contents:
            os.truncate(file, 0)
        status = status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": ids}))
        for file, content in contents.items():
            if file.exists():
                with file.open("r+b") as opened:
                    opened.write(content)
        if status != 200:
            tablet.call("POST", "/v1/delete", {"ids": ids})

        time.sleep(3)
        found, complete = returned(tablet, ids)
        got = status_of(lambda: tablet.call("GET", f"/v1/records/{ids[0]}"))
        tablet.restart()
        later, _ = returned(tablet, ids)
        if found or later:
            print(
                f"searches return {found} of {len(ids)} deleted captures with complete: "
                f"{complete},",
                f"get answers {got}, and after a restart they return {later}",
            )
            return 1
    print("no deleted capture is returned")
    return None


staged(main)
