"""The disk fails the `fsync` of a delete, which gets 500. Its entry stays in the journal's file,
but the running tablet goes on without it. The app adds the capture again, to be sure that it has
it, and gets 200, as a retry for which nothing is written. The tablet is killed before upkeep has
written the journal anew. At the next open the failed delete takes effect, and ends the add that
came after it, on the tablet and in the cloud. Needs strace.

Right: an add that has returned survives the kill.
"""

import os
import subprocess
import time
import zlib

import numpy as np
from bucket import staged
from rig import Refused, status_of, unit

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


def delete(tablet, id_):
    return status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": [id_]}))


def found(tablet, id_):
    """The tags that a search finds under an id."""
    return [hit["payload"]["v"] for hit in tablet.search(vec(0), 1000)["hits"] if hit["id"] == id_]


def record(node, region, id_):
    """The tag of the cloud's record, or None."""
    try:
        return node.call("GET", f"/v1/regions/{region}/records/{id_.replace('/', '%2F')}")[
            "payload"
        ]["v"]
    except Refused as refusal:
        if refusal.status != 404:
            raise


def main(rig, _):
    node = cloud(rig, r="share")
    tablet = rig.tablet("t", node.url)
    lost = []
    # Upkeep closes the gap within a second, so there are several tries.
    for key in "abcde":
        assert add(tablet, key, key) == 200
        tablet.sync()
        time.sleep(2)
        if CONTROL:
            assert delete(tablet, f"t/{key}") == 200
        else:
            calls = "fsync,fdatasync"
            command = [
                "strace",
                "-f",
                "-qq",
                "-o",
                os.devnull,
                "-e",
                f"trace={calls}",
                "-e",
                f"inject={calls}:error=EIO",
            ]
            with subprocess.Popen([*command, "-p", str(tablet.process.pid)]) as failing:
                time.sleep(1)
                deleted = delete(tablet, f"t/{key}")
                failing.terminate()
            assert deleted >= 500, deleted
        if add(tablet, key, key) == 200:
            tablet.restart()
            tablet.sync()
            if found(tablet, f"t/{key}") != [key] or record(node, "r", f"t/{key}") != key:
                lost.append(key)
    print(f"{len(lost)} of 5 adds that had returned are gone after the kill")
    return bool(lost)


staged(main)
