"""Previews of an import load and sort all of its ids before they wait for their turn, under no
budget.

A file of 2 million rows, the size of one region, is staged by `import --dry-run`. Then 200 previews
of it run at once, as when a job checks many regions' files side by side. Under the manual's `ulimit
-d` of 8 GiB, the node aborts. With ONE=1 it is a single request instead, which names a part many
times: the parts are loaded before any limit is checked.

Right: the node stays within its memory. Previews wait, or get 429, and a part that is named twice
gets 400 at once.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    node = rig.node()
    node.prefix = ["prlimit", f"--data={8 << 30}", "--core=0"]
    node.restart()
    node.upsert("r", ["a"], vectors(1, 4))
    np.save(rig.dir / "rows.npy", vectors(2_000_000, 4))
    rig.cli("import", "--region", "r", "--dry-run", rig.dir / "rows.npy")
    parts = [path.name for path in (rig.dir / "store/published/r/staged").iterdir()]

    def preview(parts):
        return status_of(
            lambda: node.call("POST", "/v1/regions/r/import/preview", {"parts": parts}, timeout=60)
        )

    calls = (
        [parts] * 2
        if os.environ.get("CONTROL")
        else [parts * 400]
        if os.environ.get("ONE")
        else [parts] * 200
    )
    answers = list(ThreadPoolExecutor(len(calls)).map(preview, calls))
    peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())
    if not peak or "memory allocation" in node.log.read_text():
        print(
            f"after {len(calls)} previews the node has ended: "
            f"{re.findall('memory alloc.*', node.log.read_text())[:1]}"
        )
        return True
    print(
        f"{len(calls)} previews answer {set(answers)}; the node's peak is "
        f"{int(peak[1]) / 2**20:.1f} GiB"
    )
    return int(peak[1]) > 4 << 20


staged(main)
