"""The reply to a shared capture's upload is lost, but the tablet downloads the version that has it,
with its receipt. Before it hears the confirmation it is moved with `--drop-first`, and later it is
moved back. Leaving has made the capture a local one again, and its receipt is never read a second
time. So the local copy hides the region's record for good: the tablet names the version of a later
patch, and shows the old payload. A wipe in place of the move does the same.

Right: a tablet that names a version shows that version's payload.
"""

import contextlib
import os
import zlib

import numpy as np
from bucket import staged
from link import Link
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


class DeafLink(Link):
    """Loses the replies to uploads."""

    is_deaf = False

    def _pump(self, source, sink, way, last):
        with contextlib.suppress(OSError):
            while data := source.recv(32768):
                if way == 0 and data.startswith((b"POST", b"GET")):
                    last[0] = b"/upload" in data[:80]
                if way == 1 and last[0] and self.is_deaf:
                    break
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(2)


def sync_until(tablet, is_there):
    for _ in range(15):
        status_of(lambda: tablet.sync(2))
        if is_there(tablet.status()):
            return
    raise RuntimeError("the tablet never got there")


def main(rig, _):
    node = cloud(rig, r="share", s="share")
    link = DeafLink(node.port)
    tablet = rig.tablet("t", link.url)
    assert add(tablet, "earlier", "e") == 200
    before = tablet.sync()["versions"]["r"]
    assert add(tablet, "k", "open") == 200
    link.is_deaf = not CONTROL
    sync_until(tablet, lambda status: status["versions"]["r"] > before)
    rig.cli("reassign", "t", "--region", "s", "--drop-first")
    sync_until(tablet, lambda status: status["regions"] == ["s"])
    link.is_deaf = False
    tablet.sync()
    rig.cli("reassign", "t", "--region", "r")
    tablet.sync()

    version = node.change("r", patch=[{"id": "t/k", "payload": {"v": "repaired"}}])
    tablet.sync()
    tablet.restart()
    status, shown = tablet.sync(), found(tablet, "t/k")
    print(
        f"at version {status['versions']['r']} (the patch made {version}), with "
        f"{status['pending']} pending, the tablet shows {shown}"
    )
    return shown != ["repaired"]


staged(main)
