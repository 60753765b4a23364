"""One flipped bit in the lost store's newest `control/floors/N` stops even `restore --lost-store
--accept-loss`.

Every slot of the lost store is sound. The only restore that works leaves the lost store out, which
undoes its revocations and deletes. The days pass by libfaketime.

Right: "Part of the old store is damaged: `--accept-loss` carries over the rest" (restores.md).
"""

import os
import time
from pathlib import Path

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"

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
    node.upsert("r", ["a", "b"], vectors(2))
    rig.cli("enroll", "t", "--region", "r")
    for step in range(1, 9):
        set_day(step / 2)
        time.sleep(1.1)
    rig.cli("backup", "--store", live, new)
    rig.cli("revoke", "t")
    node.delete("r", ["a"])
    node.kill()

    floor = max(live.glob("control/floors/0*"))
    if not os.environ.get("CONTROL"):
        data = bytearray(floor.read_bytes())
        data[len(data) // 2] ^= 1
        floor.write_bytes(data)
    code, said = attempt(rig, "restore", "--store", new, "--lost-store", live, "--accept-loss")
    if code:
        print(f"the restore exits {code}: {last_line(said)}")
        return 1
    node = node_on(rig, new)
    state = (
        node.call("GET", "/v1/regions/r")["count"],
        node.call("GET", "/v1/devices/t")["condition"],
    )
    print(state)
    return state != (1, "revoked")


staged(main)
