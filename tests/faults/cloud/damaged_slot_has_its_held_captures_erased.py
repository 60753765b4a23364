"""Held captures that nobody has acknowledged are erased once their slot has had a flipped bit.

A tablet uploads 60 captures to a region that holds them, and the nightly backup takes them. Their
slot gets one flipped bit. On day 30 the sweep of uploads/ passes over that slot, and erases the
sound object with the captures. The next update exits 0, and removes it from the backup too. The
operator copies the slot from the backup, as the manual says. `verify` then names the upload, which
neither store has, and the feed answers 500. The node's clocks are stepped on (libfaketime).

Right: a held capture is kept until it is acknowledged, and copying what `verify` names from the
backup mends the store. CONTROL=1 damages the slot only after the sweep.
"""

import os
import re
import shutil
import time
from pathlib import Path

from bucket import attempt, node_on, staged, vectors
from rig import Refused


def flip(path):
    damaged = bytearray(path.read_bytes())
    damaged[40] ^= 1
    path.write_bytes(damaged)


def main(rig, _):
    library = os.environ.get("FAKETIME_LIB") or str(
        next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    )
    store, backup, clock = rig.dir / "live", rig.dir / "nightly", rig.dir / "clock"
    clock.write_text("+0\n")
    plain = rig.env
    rig.env = plain | {
        "LD_PRELOAD": library,
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
    }
    node = node_on(rig, store)
    rig.env = plain | {"CELLSYNC_URL": node.url}
    node.upsert("r", ["a"], vectors(1, 384))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    tablet.add(vectors(60, 384))
    tablet.sync(30)
    tablet.kill()
    slot, uploads = max(store.glob("regions/r/slots/*")), list(store.glob("uploads/*/*"))
    assert uploads
    for number in range(200):
        node.upsert("r", [f"x{number}"], vectors(1, 384))
    rig.cli("backup", "--store", store, backup)
    if not os.environ.get("CONTROL"):
        flip(slot)
    for step in range(1, 76):
        (rig.dir / "next").write_text(f"+{step * 43200}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(0.3)
        if not any(upload.exists() for upload in uploads):
            break
    if os.environ.get("CONTROL"):
        flip(slot)
    node.kill()
    print(
        f"on day {step / 2} the update exits", attempt(rig, "backup", "--store", store, backup)[0]
    )
    for _ in range(4):
        said = attempt(rig, "verify", "--store", store)[1]
        for name in re.findall(r"(?:regions|uploads)/[\w/-]+", said):
            if (backup / name).is_file():
                (store / name).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(backup / name, store / name)
    print("verify:", said)
    node.start()
    try:
        return len(node.feed("r")) != 60
    except Refused as refusal:
        print("the feed:", refusal)
        return True


staged(main)
