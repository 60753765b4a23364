"""A region is split: its 400 tablets are reassigned while they are offline, and return together.
Each has its small new region within seconds. Its next poll then waits until the node has logged
that tablet's arrival in the control log, in a slot of its own. The whole cloud makes about six
such slots a second on a store whose calls take 30 ms, however many nodes it has. Until its turn a
tablet gets no answer to any poll, and so no delete. Enrolments and revocations wait in the same
queue. The 4,000 tablets of the manual's busiest region would take eleven minutes.

Right: "With auto_sync, the cloud's changes arrive as they happen" (docs/app-guide.md), and "the
rate of requests follows the number of regions and nodes, and hardly that of tablets"
(docs/capacity.md). A delete reaches every tablet that has its new region within PATIENCE_S.
CONTROL=1 has the same tablets download the same regions, but as new tablets, with no move.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from bucket import node_on, staged, vectors
from load import CONTROL, Delay, stand_in

import cellsync

TABLETS, PATIENCE_S = 400, 15
NEW = [f"new{at}" for at in range(6)]


def main(rig, _):
    delay = Delay(stand_in(rig, "--get-ms", 0, "--put-ms", 0).port)
    rig.env["AWS_ENDPOINT"] = delay.url
    nodes, base = [node_on(rig, "s3://b/p") for _ in range(3)], vectors(20)
    office, urls = nodes[0], ",".join(node.url for node in nodes)
    time.sleep(2)
    for region in ["old", *NEW]:
        office.upsert(region, [f"r{at}" for at in range(20)], base)
    new_of = [NEW[at % len(NEW)] for at in range(TABLETS)]
    names = [
        {"name": f"t{at}", "regions": [new_of[at] if CONTROL else "old"]} for at in range(TABLETS)
    ]
    tokens = office.call("POST", "/v1/devices", {"devices": names})["tokens"]

    def opened(at, auto_sync=True):
        folder = rig.dir / f"t{at}"
        return cellsync.Device.open(folder, cloud=urls, token=tokens[at], auto_sync=auto_sync)

    def sync_once(at):
        with opened(at, auto_sync=False) as tablet:
            tablet.sync()

    with ThreadPoolExecutor(16) as pool:
        if not CONTROL:
            list(pool.map(sync_once, range(TABLETS)))
            for at in range(TABLETS):
                office.call("PUT", f"/v1/devices/t{at}", {"regions": [new_of[at]]})
        delay.seconds = 0.03
        tablets = list(pool.map(opened, range(TABLETS)))
        try:
            return measure(office, tablets, base)
        finally:
            list(pool.map(cellsync.Device.close, tablets))


def measure(office, tablets, base):
    def has_new_region(tablet):
        found = tablet.search(base[0], k=1)
        return found.complete and "old" not in found.versions

    deadline = time.monotonic() + 120
    while not all(map(has_new_region, tablets)):
        assert time.monotonic() < deadline, "the first downloads did not end"
        time.sleep(0.5)
    time.sleep(3)
    for region in NEW:
        office.change(region, delete=["r0"])
    began, waiting, late = time.monotonic(), tablets, 0
    while waiting and time.monotonic() < began + 180:
        time.sleep(0.5)
        waiting = [tablet for tablet in waiting if "r0" in tablet.search(base[0], k=1).ids]
        if time.monotonic() > began + PATIENCE_S:
            late = max(late, len(waiting))
    print(
        f"{late} of {TABLETS} online tablets still found a deleted record after {PATIENCE_S} s; "
        f"the last had the delete after {time.monotonic() - began:.1f} s"
    )
    return late > 0


staged(main)
