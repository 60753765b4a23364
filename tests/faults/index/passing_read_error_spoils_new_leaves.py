"""A read error of a moment hides sound records from searches by vector, until the next rebuild.

A tablet with 60,000 records downloads 3,000 more on a few subjects, which splits those subjects'
leaves. Just then the disk refuses a read of the older records' codes, and gives the same bytes a
moment later. (The files are cut short, which raises the same SIGBUS as a refused sector, and their
bytes are put back as soon as the tablet has met that.)

The split takes each code that it couldn't read for a vector of zeros, and writes that into leaves
with good checksums. No check finds anything wrong. Searches say `complete: true` and miss those
records even by their own vectors, also after a restart and a sync, and `verify` finds no fault.

Right: once the disk is well and answers are complete, a search for a stored vector finds it.
"""

import os
import threading
import time
from pathlib import Path

import numpy as np
from bucket import staged
from rig import status_of, unit

OLD, NEW, DIM, BUSY_SUBJECTS = 60_000, 3_000, 64, 6
rng = np.random.default_rng(3)
centres, subjects = rng.normal(size=(300, DIM)), rng.integers(0, 300, OLD)
old = unit(centres[subjects] + 0.6 * rng.normal(size=(OLD, DIM)))
new = unit(centres[rng.integers(0, BUSY_SUBJECTS, NEW)] + 0.5 * rng.normal(size=(NEW, DIM)))


def refuse_once(tablet, files, is_over, was_met):
    """Has reads of `files` fail, until the tablet has put zeros in the place of a page."""

    def mappings():
        return Path(f"/proc/{tablet.process.pid}/maps").read_text().count(".records")

    contents, before = {file: file.read_bytes() for file in files}, mappings()
    for file in files:
        os.truncate(file, 4096)

    def mend():
        while not is_over.is_set() and not was_met.is_set():
            if mappings() > before + 2:  # new files add one or two
                was_met.set()
        tablet.pause()
        for file, content in contents.items():
            if file.exists():
                with file.open("r+b") as opened:
                    opened.write(content)
        tablet.pause(False)

    thread = threading.Thread(target=mend)
    thread.start()
    return thread


def get_in_step(tablet):
    for _ in range(20):
        status_of(lambda: tablet.sync(30))
        tablet.settle()
        if tablet.status()["complete"] and tablet.status()["count"] == OLD + NEW:
            return
        time.sleep(1)
    raise RuntimeError("the tablet never became complete")


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": DIM, "metric": "cosine"})
    rig.load("r", old)
    tablets = [rig.tablet(f"t{number}", node.url) for number in range(3)]
    for tablet in tablets:
        tablet.sync()
        tablet.settle()
    node.change("r", upsert=[{"id": f"new{i}", "vector": vector} for i, vector in enumerate(new)])

    asked, met = np.flatnonzero(subjects < BUSY_SUBJECTS), 0
    for number, tablet in enumerate(tablets):  # the moment may be missed, so it has three tries
        folder, is_over, was_met = rig.dir / f"t{number}", threading.Event(), threading.Event()
        if not os.environ.get("CONTROL"):
            mender = refuse_once(
                tablet, sorted(folder.glob("index/r/replica/**/*.records"))[:-2], is_over, was_met
            )
            status_of(lambda: tablet.sync(30))
            is_over.set()
            mender.join()
        met += was_met.is_set()
        get_in_step(tablet)
        tablet.process.terminate()
        tablet.process.wait()
        verified = rig.cli("verify", folder)
        tablet.start()
        get_in_step(tablet)
        answers = [tablet.search(old[i]) for i in asked]
        missed = sum(
            it["complete"] and str(i) not in [hit["id"] for hit in it["hits"]]
            for i, it in zip(asked, answers, strict=False)
        )
        if missed:
            print("verify:", verified)
            print(
                f"after a restart and a sync, complete searches miss {missed} of {len(asked)} "
                f"records by their own vectors"
            )
            return 1
    assert met or os.environ.get("CONTROL"), "no read failed"
    print(f"each tablet finds all {len(asked)} records by their own vectors; {met} met the error")
    return None


staged(main)
