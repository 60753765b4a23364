"""A node has the open files that the manual asks for: three for each tablet, and 1,024 more. Its
250 idle tablets each have eight regions, and hold one poll, on a connection of its own, for each. A
held poll counts as a connection in use, so the node closes none of them to make room. It stops
accepting, and every new connection waits in the kernel's queue behind those of the tablets that
found no room. /healthz gets no answer for over ten seconds, and many tablets miss a delete. Nothing
ends this while the tablets stay online.

Right: "Allow at least three open files for each tablet" (docs/capacity.md), and "No request hangs".
With that many, the node answers a new connection, and a delete reaches every tablet. It may end
held polls early for that. CONTROL=1 gives each tablet one region.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from bucket import staged, vectors
from load import CONTROL
from rig import Server, status_of

import cellsync

TABLETS, PATIENCE_S, TRIES = 250, 10, 4
REGIONS = [f"r{at}" for at in range(1 if CONTROL else 8)]
FILES = 3 * TABLETS + 1024


def main(rig, _):
    node, base = rig.node(), vectors(20)
    node.prefix = ["prlimit", f"--nofile={FILES}:{FILES}"]
    node.restart()
    for region in REGIONS:
        node.upsert(region, [f"{region}-{at}" for at in range(20)], base)
    names = [{"name": f"t{at}", "regions": REGIONS} for at in range(TABLETS)]
    tokens = node.call("POST", "/v1/devices", {"devices": names})["tokens"]

    def opened(at, auto_sync=True):
        folder = rig.dir / f"t{at}"
        return cellsync.Device.open(folder, cloud=node.url, token=tokens[at], auto_sync=auto_sync)

    def sync_once(at):
        with opened(at, auto_sync=False) as tablet:
            tablet.sync()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(sync_once, range(TABLETS)))
        tablets = list(pool.map(opened, range(TABLETS)))
        try:
            return measure(node, tablets, base)
        finally:
            list(pool.map(cellsync.Device.close, tablets))


def measure(node, tablets, base):
    time.sleep(15)
    unanswered = 0
    for _ in range(TRIES):
        time.sleep(1.5)  # so that the rig opens a new connection
        unanswered += (
            status_of(lambda: Server.call(node, "GET", "/healthz", timeout=PATIENCE_S)) == 0
        )
    deleted = status_of(lambda: node.change("r0", PATIENCE_S, delete=["r0-0"]))
    time.sleep(PATIENCE_S)
    late = sum("r0-0" in tablet.search(base[0], k=8).ids for tablet in tablets)
    print(
        f"{unanswered} of {TRIES} checks of health got no answer in {PATIENCE_S} s; a delete got "
        f"{deleted or 'no answer'}, and {late} of {TABLETS} tablets still find its record"
    )
    return unanswered > 0 or deleted != 200 or late > 0


staged(main)
