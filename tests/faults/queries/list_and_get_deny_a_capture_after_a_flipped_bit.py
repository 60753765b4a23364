"""After one flipped bit in its index, a tablet's `get` says that a saved capture doesn't exist, and
`list` ends without it.

A tablet adds 2,000 captures, which stay pending. While it is closed, one bit flips in a capture's
code in index/. The capture's original in captures/ is sound. After the next start, `get` answers
404 "there is no record" for it. Or `list` gives 1,999 captures and then the empty page that says
the list is whole. Each call has itself seen that the record fails its digest. A search that sees
the same says `complete: false`.

Right: `get` and `list` give the capture, or fail with a storage error, as they do when the log
can't be read. CONTROL=1 flips no bit.
"""

import os
import shutil
import sys

import numpy as np
from rig import Refused, Rig, status_of, unit


def listed(tablet):
    ids, ask = set(), {"own_captures": True, "limit": 500}
    while (page := tablet.call("POST", "/v1/list", ask))["records"]:
        ids, ask = ids | {record["id"] for record in page["records"]}, ask | {"after": page["next"]}
    return ids


def main(rig):
    rng, folder = np.random.default_rng(1), rig.dir / "t"
    _, tablet = rig.pair(unit(rng.normal(size=(100, 384))))
    ids = tablet.add(unit(rng.normal(size=(2000, 384))), payload={"kind": "photo"})
    tablet.settle()
    tablet.kill()
    shutil.copytree(folder, rig.dir / "closed")
    files = [
        path for path in (folder / "index").rglob("*") if path.suffix in (".records", ".brief")
    ]
    path, denied, left_out = max(files, key=lambda it: (it.suffix, it.stat().st_size)), 0, 0
    for trial in range(6):
        shutil.rmtree(folder)
        shutil.copytree(rig.dir / "closed", folder)
        content = bytearray(path.read_bytes())
        content[len(content) * (trial + 1) // 8] ^= 0 if os.environ.get("CONTROL") else 4
        path.write_bytes(content)
        tablet.start()
        if trial % 2:
            denied += any(
                status_of(lambda: tablet.call("GET", f"/v1/records/{id_}")) == 404 for id_ in ids
            )
        else:
            try:
                left_out += listed(tablet) != set(ids)
            except Refused as refusal:
                assert refusal.status == 500, refusal
        tablet.kill()
    print(
        f"get answered 404 for a saved capture in {denied} of 3 trials, and list ended without one "
        f"in {left_out} of 3"
    )
    return bool(denied or left_out)


try:
    with Rig() as rig:
        code = main(rig)
except Exception as failure:
    code = print(f"set-up failed: {failure!r}") or 2
sys.exit(int(code))
