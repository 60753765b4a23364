"""Python's `Cloud.enroll` and `Cloud.reassign` pick a tablet's first region from a set by chance.

A tablet writes to its first region. Given {"north", "manuals"}, these calls use the set's order,
which changes with each run of Python. So captures that north would hold are shared in manuals.

Right: they refuse a set of several regions, as `enroll_many` does, or always give one order.
With CONTROL=1 the regions are a list.
"""

import os
import subprocess
import sys

from bucket import staged

KIND = "list" if os.environ.get("CONTROL") else "set"
PROGRAM = f"""
import contextlib, sys
from cellsync import InvalidError
from cellsync.cloud import Cloud

cloud, regions = Cloud(), {KIND}(["north", "manuals"])
with contextlib.suppress(InvalidError):
    cloud.enroll("new" + sys.argv[1], regions)
cloud.enroll("moved" + sys.argv[1], "north")
with contextlib.suppress(InvalidError):
    cloud.reassign("moved" + sys.argv[1], regions)
"""


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32})
    node.call("PUT", "/v1/regions/north", {"captures": "hold"})
    node.call("PUT", "/v1/regions/manuals", {"captures": "share"})
    for seed in "123456":
        env = rig.env | {"PYTHONHASHSEED": seed}
        subprocess.run([sys.executable, "-c", PROGRAM, seed], env=env, check=True)
    devices = node.call("GET", "/v1/status")["devices"]
    firsts = {one["name"]: one["regions"][0] for one in devices if len(one["regions"]) > 1}
    print(f"the same call has made these write to {firsts}")
    return len(set(firsts.values())) > 1


staged(main)
