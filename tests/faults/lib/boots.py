"""Reboots under a chosen calendar, and the writes of the tablet `t` between them."""

import uuid
from pathlib import Path

from bucket import vectors

PHOTO = vectors(1, seed=1)[0]


def close(server):
    server.process.terminate()
    server.process.wait()


def boot(rig, server, calendar=None):
    """Starts it as after a reboot: in a mount namespace of its own, with a new boot id."""
    name = rig.dir / str(uuid.uuid4())
    name.write_text(name.name + "\n")
    script = f'mount --bind {name} /proc/sys/kernel/random/boot_id && exec "$@"'
    server.prefix = ["unshare", "-rm", "sh", "-c", script, "sh"]
    if calendar:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        server.prefix += ["env", f"LD_PRELOAD={library}", f"FAKETIME={calendar}"]
        server.prefix += ["FAKETIME_DONT_FAKE_MONOTONIC=1"]
        # A kill would leave faketime's files in /dev/shm.
        server.kill = lambda: close(server)
    server.start()


def add(tablet, key, note):
    tablet.call("POST", "/v1/add", {"records": [{"key": key, "vector": PHOTO, "payload": note}]})


def delete(tablet, key):
    tablet.call("POST", "/v1/delete", {"ids": [f"t/{key}"]})


def found(server, path="/v1/search"):
    hits = server.call("POST", path, {"vector": PHOTO, "k": 100})["hits"]
    return {hit["id"]: hit["payload"] for hit in hits if hit["id"] != "a"}
