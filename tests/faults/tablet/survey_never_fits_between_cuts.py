"""An app has opened its device 260 times in a week, and added a capture each time. Its link then
cuts each connection after 4 KB each way. Uploads shrink to fit such a link, but the survey that
must come first always asks about 256 opens in one request. It never gets through, so the tablet
neither sends its one capture nor takes the cloud's delete.

Right: the survey shrinks as uploads do, and the sync ends.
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


def close(server):
    server.process.terminate()
    server.process.wait()


class BriefLink(Link):
    most = 0

    def _pump(self, source, sink, way, last):
        carried = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1400):
                carried += len(data)
                if self.most and carried > self.most:
                    self.cuts += 1
                    break
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(2)


def open_many_times(tablet):
    """As an app does that is started for each photo. All of it is confirmed, but for one last
    capture.
    """
    tablet.sync()
    for photo in range(260):
        assert add(tablet, f"photo-{photo}", photo) == 200
        if not CONTROL:
            close(tablet)
            tablet.start()
    assert tablet.sync()["pending"] == 0
    assert add(tablet, "last", "last") == 200
    close(tablet)
    tablet.start()


def main(rig, _):
    node = cloud(rig, north="hold")
    link = BriefLink(node.port)
    tablet = rig.tablet("t", link.url, "north")
    open_many_times(tablet)
    version = node.change("north", delete=["north0"])
    link.most = 4000
    answer = status_of(lambda: tablet.sync(30))
    status = tablet.status()
    print(
        f"the sync got {answer} after {link.cuts} cuts: pending {status['pending']}, version "
        f"{status['versions']['north']} of {version}"
    )
    return answer != 200


staged(main)
