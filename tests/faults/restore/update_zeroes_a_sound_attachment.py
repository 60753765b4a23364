"""A backup's update writes zeros over held captures that it has just copied sound from the store,
and exits 0.

One bit flips in the BACKUP's object under `uploads/`. The store is sound. It gives the held
captures an attachment, and erases their object. The update copies that attachment, and then makes
it anew from the damaged object. The days pass by libfaketime.

Right: the updated backup verifies, and its restore has all 60 captures. CONTROL=1 flips nothing.
"""

import os
import time
from pathlib import Path

from bucket import attempt, last_line, node_on, staged, vectors
from rig import Refused


def main(rig, _):
    live, nightly, new = (rig.dir / name for name in ("live", "nightly", "live-2"))

    def set_day(day):
        (rig.dir / "draft").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "draft").replace(rig.dir / "time")

    set_day(0)
    rig.env |= {
        "LD_PRELOAD": os.environ.get("FAKETIME_LIB")
        or str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "time"),
        "FAKETIME_NO_CACHE": "1",
    }
    node = node_on(rig, live, "--retention-days", "2")
    node.upsert("r", ["a"], vectors(1, 384))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(vectors(60, 384, seed=1))
    tablet.sync(30)
    tablet.kill()
    rig.cli("backup", "--store", live, nightly)
    rig.cli("verify", "--store", nightly)

    upload = max(live.glob("uploads/*/*"), key=lambda path: path.stat().st_size)
    if not os.environ.get("CONTROL"):
        copied = nightly / upload.relative_to(live)
        data = bytearray(copied.read_bytes())
        data[len(data) // 2] ^= 1
        copied.write_bytes(data)
    node.restart()
    for step in range(1, 17):
        set_day(step / 2)
        time.sleep(1)
        if not upload.exists():
            break
    assert not upload.exists(), "the store kept its object"
    code, said = attempt(rig, "backup", "--store", live, nightly)
    verified, faults = attempt(rig, "verify", "--store", nightly)
    print(
        f"the update exits {code} {last_line(said)}; verify of the backup exits {verified}: "
        f"{faults}"
    )
    node.kill()

    rig.cli("backup", "--store", nightly, new)
    rig.cli("restore", "--store", new, "--accept-loss")
    try:
        fed = [id_ for id_, _ in node_on(rig, new).feed("r")]
    except Refused as refusal:
        print(f"the restored feed: {refusal}")
        return 1
    return bool(verified) or sorted(fed) != sorted(ids)


staged(main)
