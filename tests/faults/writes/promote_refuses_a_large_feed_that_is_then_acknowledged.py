"""A region holds 10,001 captures that are all to be promoted, as after a shift change. The office
runs the commands of docs/reviewing.md as they are written.

`promote --file` refuses the file for its size, though `lookup --file` and `delete --file` split
theirs. The next line acknowledges the captures all the same. None is promoted, the next run begins
after them, and the cloud may erase them.

Right: every capture is promoted, or none is acknowledged. With CONTROL=1 there are 10,000.
"""

import re
import subprocess
from pathlib import Path

from bucket import last_line, staged, vectors
from rig import binary
from steps import CONTROL

CAPTURES = 10_001 - CONTROL


def main(rig, _):
    node = rig.node()
    node.upsert("north", ["a"], vectors(1, 8))
    rig.cli("region", "north", "--captures", "hold")
    tablet = rig.tablet("t", node.url, "north")
    tablet.add(vectors(CAPTURES, 8), payload={"kind": "fault"}), tablet.sync(120)

    commands = re.search(r"```sh\n(.*?)```", Path("docs/reviewing.md").read_text(), re.S)[1]
    cursor = node.call("GET", f"/v1/regions/north/captures?limit=1&skip={CAPTURES}")["next"]
    # Every capture is a fault, so `cat` can stand for jq.
    script = (
        f'cellsync() {{ {binary()} "$@"; }}; jq() {{ cat "${{@: -1}}"; }}\n'
        + commands.replace("CURSOR", cursor)
    )
    done = subprocess.run(
        ["bash", "-c", script], cwd=rig.dir, env=rig.env, capture_output=True, text=True
    )
    print(f"the commands exit with {done.returncode}: {last_line(done.stderr)}")

    promoted = node.call("GET", "/v1/regions/north")["count"] - 1
    metrics = node.call("GET", "/metrics?fleet=true")
    waiting = sum(
        map(
            int,
            re.findall(r'^cellsync_unacknowledged_captures\{region="north"\} (\d+)', metrics, re.M),
        )
    )
    print(f"{promoted} of {CAPTURES} captures are promoted, and {waiting} are still unacknowledged")
    return promoted < CAPTURES and waiting < CAPTURES


staged(main)
