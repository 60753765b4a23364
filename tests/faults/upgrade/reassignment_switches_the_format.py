"""The nodes of a 0.2.0 cloud are upgraded, and all tablets are still of 0.2.0. The manual says that
the store switches to format 4 "at the first request of an upgraded tablet, at a restore, or after a
day", and that until then the nodes can go back. But `reassign --first`, `reassign --drop-first` and
`enroll --first` also switch it, for good and without a word, though the manual says only that a
0.2.0 tablet ignores `first`. The operator then can't put 0.2.0 back.

Right: those commands leave the way back open, or are refused until the switch, or the manual's
upgrade steps name them as causes of the switch. CONTROL=1 reassigns with no such flag.
"""

import os
import re
from pathlib import Path

from bucket import attempt, staged, vectors
from rig import Node, binary

CONTROL = bool(os.environ.get("CONTROL"))
CASES = {
    "reassign --first": ["reassign", "t", "--region", "b", "--first", '{"depot": 7}'],
    "reassign --drop-first": ["reassign", "t", "--region", "b", "--drop-first"],
    "enroll --first": ["enroll", "u", "--region", "b", "--first", '{"depot": 7}'],
}


def main(rig, _):
    old, shut_out = os.environ["CELLSYNC_0_2_0_BIN"], []
    for number, (name, command) in enumerate(CASES.items()):
        args = [
            "cloud",
            "--store",
            rig.dir / f"store{number}",
            "--cache",
            rig.dir / f"cache{number}",
        ]
        node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / f"{number}.log")
        rig.servers.append(node)
        rig.env["CELLSYNC_URL"] = node.url

        def run(program):
            if hasattr(node, "process"):
                node.process.terminate()
                node.process.wait()
            node.args[0] = program
            node.start()

        run(old)
        node.call("PUT", "/v1/collection", {"dim": 32, "metric": "cosine"})
        for region in "ab":
            node.upsert(region, ["x"], vectors(1))
        rig.cli("enroll", "t", "--region", "a")
        run(binary())
        print(name, "->", attempt(rig, *(command[:4] if CONTROL else command))[0])
        try:
            run(old)
            node.call("GET", "/v1/regions/a")
        except RuntimeError as error:
            print(error)
            shut_out.append(name)
    manual = Path("docs/operations.md")
    steps = (
        re.search(r"## Upgrade\n(.*?)\n## ", manual.read_text(), re.S)[1] if manual.exists() else ""
    )
    is_told = "drop-first" in steps or "drop_first" in steps
    print(f"0.2.0 can't be put back after: {shut_out}; the manual says so: {is_told}")
    return bool(shut_out) and not is_told


staged(main)
