"""Two restores with `--lost-store` come within a second. In 0.4.0 the second put the versions 70
minutes ahead of the calendar. If the store was lost in that time, `restore --accept-loss` of an
earlier backup landed below them. A tablet that had synced got no more changes, deletes included.

The first restore runs under a calendar that is 30 s fast, so that the script doesn't depend on the
machine's speed. Needs faketime.

Right: "every region jumps to a version above any that was issued". CONTROL=1 has a right calendar,
and waits 2 s between the two restores.
"""

import os
import shutil
import time

from boots import close, faketime_library, found
from bucket import attempt, node_on, staged, vectors
from rig import Refused


def main(rig, _):
    live, first, second, third = (rig.dir / name for name in ("live", "1", "2", "3"))
    node = node_on(rig, live)
    node.upsert("r", ["a", "x"], vectors(2))
    tablet = rig.tablet("t", node.url)
    rig.cli("backup", "--store", live, first)
    shutil.copytree(first, second), shutil.copytree(first, third)

    def start_on(store):
        shutil.rmtree(node.log.with_suffix(""))
        node.args[node.args.index("--store") + 1] = str(store)
        node.start()

    close(node)
    is_control = os.environ.get("CONTROL")
    calendar = {"LD_PRELOAD": faketime_library(), "FAKETIME": "+0" if is_control else "+30"}
    calendar["FAKETIME_DONT_FAKE_MONOTONIC"] = "1"
    status, said = attempt(rig, "restore", "--store", first, "--lost-store", live, **calendar)
    assert not status, said
    time.sleep(2 if is_control else 0)
    rig.cli("restore", "--store", second, "--lost-store", first)
    start_on(second), tablet.sync(60)
    ahead_s = node.call("GET", "/v1/regions/r")["version"] / 1024_000 - time.time()
    print(f"the versions are {ahead_s:.0f} s ahead of the calendar")

    close(node), rig.cli("restore", "--store", third, "--accept-loss"), start_on(third)
    node.change("r", delete=["x"])
    try:
        tablet.sync(60)
    except Refused as refusal:
        print(refusal)
    return "x" in found(tablet)


staged(main)
