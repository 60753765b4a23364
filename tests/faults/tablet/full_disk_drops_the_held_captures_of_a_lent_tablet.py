"""A tablet with a confirmed held capture in region r is lent to region s. Ten days later another
app fills its disk for a few seconds. The tablet silently gives up r's held captures for good. When
it comes back to r, it no longer finds its capture, and says that it is complete. No document lists
that way for a capture to leave. Needs faketime, and root for a tmpfs.

Right: a tablet that comes back to a region searches its held captures again.
"""

import os
import subprocess
import time
import zlib

import numpy as np
from boots import faketime_library
from bucket import staged
from rig import status_of, unit

CONTROL = bool(os.environ.get("CONTROL"))


def vec(tag):
    return unit(np.random.default_rng(zlib.crc32(str(tag).encode())).normal(size=8))


def cloud(rig, **modes):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine"})
    for region, mode in modes.items():
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.change(region, upsert=[{"id": f"{region}{i}", "vector": vec(i)} for i in range(20)])
    return node


def add(tablet, key, tag):
    """Gives the HTTP status."""
    record = {"key": key, "vector": vec(tag), "payload": {"v": tag}}
    return status_of(lambda: tablet.call("POST", "/v1/add", {"records": [record]}))


def found(tablet, id_):
    """The tags that a search finds under an id."""
    return [hit["payload"]["v"] for hit in tablet.search(vec(0), 1000)["hits"] if hit["id"] == id_]


def close(server):
    server.process.terminate()
    server.process.wait()


def main(rig, _):
    node, disk, clock = cloud(rig, r="hold", s="share"), rig.dir / "disk", rig.dir / "clock"
    clock.write_text("+0\n")
    faked = {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
    }
    token, tablet = rig.cli("enroll", "t", "--region", "r"), None
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", disk], check=True)
    try:
        tablet = rig.tablet_on("disk/t", node.url, token, ["--manual-sync"])
        tablet.log = rig.dir / "t.log"
        for server in (node, tablet):
            close(server)
            server.env |= faked
            server.start()
        assert add(tablet, "k", "k") == 200
        tablet.sync()
        rig.cli("reassign", "t", "--region", "s")
        tablet.sync()
        (rig.dir / "later").write_text("+10d\n")
        (rig.dir / "later").rename(clock)
        time.sleep(2)
        tablet.sync()

        if not CONTROL:
            subprocess.run(
                ["dd", "if=/dev/zero", f"of={disk}/fill", "bs=64k", "count=2000"],
                stderr=subprocess.DEVNULL,
            )
        add(tablet, "z", "z")
        time.sleep(3)
        (disk / "fill").unlink(missing_ok=True)
        time.sleep(2)
        rig.cli("reassign", "t", "--region", "r")
        status, shown = tablet.sync(), found(tablet, "t/k")
    finally:
        for server in rig.servers:
            close(server)
        subprocess.run(["umount", disk], check=True)
    print(
        f"back in r the tablet finds {shown}; complete: {status['complete']}, damage: "
        f"{status['damage']}"
    )
    return shown != ["k"]


staged(main)
