"""A snapshot that lacks a tablet's capture serves, and the back office deletes that id there. The
tablet's app is still open and has a delete of another key to send. That upload carries no witness,
so the snapshot confirms it, and closes only when the same sync's poll arrives.

After `restore --accept-loss`, the tablet takes the snapshot's reply for the lost store's last. The
delete is older than that, so the resent capture undoes it, and a tablet that had applied the delete
returns the record again. There is one restore, no reboot and no wrong calendar.

Right: "where a resent write would undo a later admin write, that one is logged again". With
CONTROL=1 the app is opened again first, so that a survey shows the witness before any upload.
"""

import os
import shutil
import time

from boots import add, close, delete, found
from bucket import node_on, staged, vectors
from link import Link
from rig import status_of


class LatePolls:
    """One end of a connection, whose polls are a second late."""

    def __init__(self, end):
        self.end = end

    def __getattr__(self, name):
        return getattr(self.end, name)

    def recv(self, size):
        data = self.end.recv(size)
        time.sleep(1 if data.startswith(b"POST") and b"/poll" in data[:40] else 0)
        return data


class UploadsFirst(Link):
    """A sync polls and uploads side by side, and either may arrive first."""

    def _pump(self, source, *more):
        super()._pump(LatePolls(source), *more)


def main(rig, _):
    live, snapshot = rig.dir / "live", rig.dir / "snapshot"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet, other = rig.tablet("t", UploadsFirst(node.port).url), rig.tablet("other", node.url)
    close(node), shutil.copytree(live, snapshot), node.start()
    add(tablet, "x", "deleted"), tablet.sync(60)

    close(node), shutil.rmtree(live), shutil.rmtree(node.log.with_suffix(""))
    snapshot.rename(live), time.sleep(2), node.start()
    node.change("r", delete=["t/x"])
    node.upsert("r", ["a"], vectors(1))  # The log is now as long as the lost one.
    other.sync(60)
    delete(tablet, "y")
    if os.environ.get("CONTROL"):
        tablet.restart()
    assert status_of(lambda: tablet.sync(10)) != 200

    close(node), rig.cli("restore", "--store", live, "--accept-loss"), node.start()
    tablet.sync(60), other.sync(60)
    print(f"the other tablet finds {found(other)}")
    return bool(found(other))


staged(main)
