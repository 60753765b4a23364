"""A read error of a moment hides sound records from filters, words and counts for good.

A tablet with 12,288 records downloads 6,400 more. That commit writes the index of fields and words
anew, from the older records' payloads too. Just then the disk refuses one read of those, and gives
the same bytes a moment later. (One file is cut short, which raises the same SIGBUS as a refused
sector, and its bytes are put back as soon as the tablet has met that.)

The new index leaves out the rows that couldn't be read, and gets a good checksum. The repair then
finds every record and every blob sound, and so changes nothing. From then on answers say `complete:
true` without those records, also after a restart and a sync, and `verify` finds no fault.

Right: once the disk is well and answers are complete, filters, words and counts cover every record.
"""

import os
import threading
import time
from pathlib import Path

import numpy as np
from bucket import staged
from rig import status_of, unit

OLD, NEW = 12_288, 6_400
rng = np.random.default_rng(1)
vectors = unit(rng.normal(size=(OLD + NEW, 16)))
payloads = [
    {"kind": "pole", "serial": f"SN{i:07}", "photo": rng.bytes(24).hex()} for i in range(OLD + NEW)
]


def upsert(node, rows):
    for at in range(rows.start, rows.stop, 6400):
        some = range(at, min(at + 6400, rows.stop))
        node.change(
            "r", upsert=[{"id": str(i), "vector": vectors[i], "payload": payloads[i]} for i in some]
        )


def refuse_once(tablet, file, is_over, was_met):
    """Has the last page of `file` fail, until the tablet has put zeros in its place."""

    def mappings():
        return [
            line
            for line in Path(f"/proc/{tablet.process.pid}/maps").read_text().splitlines()
            if str(file) in line
        ]

    content, before = file.read_bytes(), mappings()
    cut = (len(content) - 4096) // 4096 * 4096
    os.truncate(file, cut)

    def mend():
        while not is_over.is_set() and not was_met.is_set():
            if mappings() != before:
                was_met.set()
        with file.open("r+b") as opened:
            opened.seek(cut)
            opened.write(content[cut:])

    thread = threading.Thread(target=mend)
    thread.start()
    return thread


def get_in_step(tablet):
    for _ in range(20):
        status_of(lambda: tablet.sync(20))
        tablet.settle()
        answer = tablet.call("POST", "/v1/count", {"filter": {"kind": "pole"}})
        if answer["complete"] and tablet.status()["count"] == OLD + NEW:
            return answer["count"]
        time.sleep(1)
    raise RuntimeError("the tablet never became complete")


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 16, "metric": "cosine"})
    upsert(node, range(OLD))
    tablets = [rig.tablet(f"t{number}", node.url) for number in range(3)]
    for tablet in tablets:
        tablet.sync()
        tablet.settle()
    upsert(node, range(OLD, OLD + NEW))

    met = 0
    for number, tablet in enumerate(tablets):  # the moment may be missed, so it has three tries
        folder, is_over, was_met = rig.dir / f"t{number}", threading.Event(), threading.Event()
        if not os.environ.get("CONTROL"):
            mender = refuse_once(
                tablet, min(folder.glob("index/r/replica/**/*.texts")), is_over, was_met
            )
            status_of(lambda: tablet.sync(20))
            is_over.set()
            mender.join()
        met += was_met.is_set()
        get_in_step(tablet)
        tablet.process.terminate()
        tablet.process.wait()
        verified = rig.cli("verify", folder) or "no fault"
        tablet.start()
        poles = get_in_step(tablet)
        if poles != OLD + NEW:
            listed, after = set(), {}
            while (
                page := tablet.call(
                    "POST", "/v1/list", {"filter": {"kind": "pole"}, "limit": 10_000, **after}
                )
            )["records"]:
                listed |= {int(record["id"]) for record in page["records"]}
                after = {"after": page["next"]}
            i = min(set(range(OLD + NEW)) - listed)
            by_text = tablet.call("POST", "/v1/search", {"text": payloads[i]["serial"], "k": 100})
            print(
                f"record {i}: by its vector {str(i) in tablet.ids(vectors[i])},",
                f"with a filter {str(i) in tablet.ids(vectors[i], filter={'kind': 'pole'})},",
                f"by its serial {str(i) in [hit['id'] for hit in by_text['hits']]}; verify: "
                f"{verified}",
            )
            print(
                f"after a restart and a sync, a complete count finds {poles} of {OLD + NEW} poles"
            )
            return 1
    assert met or os.environ.get("CONTROL"), "no read failed"
    print(f"all {OLD + NEW} poles are counted on each tablet; {met} met the error")
    return None


staged(main)
