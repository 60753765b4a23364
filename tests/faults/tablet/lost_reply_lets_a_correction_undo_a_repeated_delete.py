"""A tablet uploads a correction, and the link drops before the reply. The back office deletes it.
The cloud goes back to an earlier backup with `--accept-loss`, and the back office repeats its
delete before it lets tablets in. The tablet lifts the correction over the floor, and the
deleted record is back in the cloud. It has one folder and a right calendar.

Right: after such a restore, a repeated delete beats what tablets send again.
"""

import os

from boots import add, close, delete, found
from bucket import node_on, staged, vectors
from link import Link
from rig import status_of

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, bucket):
    live, new = "s3://b/live", "s3://b/new"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    add(tablet, "k", "old"), tablet.sync()
    rig.cli("backup", "--store", live, new)
    delete(tablet, "k"), tablet.sync()
    add(tablet, "k", "rejected")

    def cut(call):
        link.online &= b"rejected" not in call.body

    if not CONTROL:
        bucket.hook = cut
    status_of(lambda: tablet.sync(4))
    assert len(node.feed("r")) == 2
    node.change("r", delete=["t/k"])
    close(node)
    rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(live)] = new
    node.start()
    node.change("r", delete=["t/k"])
    bucket.hook, link.online = lambda call: None, True
    tablet.sync()
    here, there = found(tablet), found(node, "/v1/regions/r/search")
    print(f"the tablet finds {here}, and the cloud {there}")
    return not here == there == {}


staged(main)
