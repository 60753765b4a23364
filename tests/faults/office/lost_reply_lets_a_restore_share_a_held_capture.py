"""After `restore --accept-loss`, a held capture is shared if its upload's reply had been lost.

The region is set to `hold` after the backup. A tablet uploads a capture, and the link loses the
reply. The tablet asks what has arrived, and so has it confirmed, but doesn't learn that it is held.
After the restore it is sent again, and every tablet finds it.

Right: a capture that was held is held again, whatever the backup's mode is. With CONTROL=1 no reply
is lost.
"""

import contextlib
import os
import socket

from bucket import node_on, staged, vectors
from link import DOWN, UP, Link


class LosingLink(Link):
    loses_uploads_replies = False

    def _pump(self, source, sink, way, last):
        with contextlib.suppress(OSError):
            while data := source.recv(32768):
                if way == UP and data.startswith((b"POST /", b"GET /")):
                    path = data.split(b" ")[1]
                    last[0] = b"upload" in path
                if way == DOWN and last[0] and self.loses_uploads_replies:
                    self.cuts, self.loses_uploads_replies = 1, False
                    break
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def main(rig, _):
    live, new, photo = rig.dir / "live", rig.dir / "live-2", vectors(1, seed=1)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    link = LosingLink(node.port)
    tablet, other = rig.tablet("t", link.url), rig.tablet("other", node.url)
    rig.cli("backup", "--store", live, new)
    rig.cli("region", "r", "--captures", "hold")
    tablet.add(photo, key="answered"), tablet.sync(30)
    link.loses_uploads_replies = not os.environ.get("CONTROL")
    tablet.add(photo, key="unanswered")
    assert tablet.sync(30)["pending"] == 0
    tablet.sync(30), other.sync()
    assert other.ids(photo[0]) == ["a"]
    node.kill()
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    tablet.sync(30), other.sync()
    found = other.ids(photo[0])
    print(f"after {link.cuts} lost replies, another tablet finds {found}")
    return found != ["a"]


staged(main)
