"""A tablet's capture `photo-1` is a record of a region that shares, and the tablet is lost. Its
replacement makes a short sync, which ends before its first download has brought that record. It
then captures something else as `photo-1`, and syncs.

The replacement knew nothing of the first capture, which is overwritten for every tablet. No
conflict is listed.

Right: the id is listed as a conflict, or the add is refused. With CONTROL=1 the replacement makes
its capture before its first sync.
"""

from boots import add, close
from bucket import staged, vectors
from rig import status_of
from steps import CONTROL


def main(rig, _):
    node, lost = rig.pair(vectors(20_000))
    add(lost, "photo-1", "cracked insulator"), lost.sync(60), close(lost)
    new = rig.tablet_on("new", node.url, rig.cli("enroll", "t", "--replace"), ["--manual-sync"])
    CONTROL or status_of(lambda: new.call("POST", "/v1/sync", {"max_bytes": 10_000}))
    assert status_of(lambda: new.call("GET", "/v1/records/t%2Fphoto-1")) != 200
    if status_of(lambda: add(new, "photo-1", "a sound pole")) != 200:
        return print("the add was refused")
    status, listed = new.sync(60), rig.cli("conflicts", "--region", "r")
    record = node.call("GET", "/v1/regions/r/records/t%2Fphoto-1")["payload"]
    print(
        f"the record is {record!r}; the office's list is {listed!r}, and the app's "
        f"{status['conflicts']}"
    )
    return "t/photo-1" not in listed


staged(main)
