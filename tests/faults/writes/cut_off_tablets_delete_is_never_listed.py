"""A replacement's capture of `k` is confirmed. The lost tablet, which never knew of it, then has a
link just long enough for its later delete of `k` to arrive, and is never online again.

That delete ends the capture, and no conflict is listed.

Right: the office's list has the id. With CONTROL=1 the lost tablet's sync ends.
"""

import time

from boots import add, close, delete, found
from bucket import node_on, staged, vectors
from link import Link
from rig import status_of
from steps import CONTROL, lines


def main(rig, bucket):
    node = node_on(rig, "s3://bucket/cloud")
    node.upsert("r", ["a"], vectors(1))
    token, link = rig.cli("enroll", "t", "--region", "r"), Link(node.port)
    lost = rig.tablet_on("lost", link.url, token, ["--manual-sync"])
    new = rig.tablet_on("new", node.url, token, ["--manual-sync"])
    lost.sync(60)

    add(new, "k", "the replacement's"), new.sync(60), time.sleep(0.1)

    def cut(call):
        if call.method == "PUT" and "/regions/r/slots/" in call.name and not CONTROL:
            link.online = False

    bucket.hook = cut
    delete(lost, "k"), status_of(lambda: lost.sync(3)), close(lost)
    assert "t/k" not in found(node, "/v1/regions/r/search")

    status, listed = new.sync(60), [it["id"] for it in lines(rig.cli("conflicts", "--region", "r"))]
    print(
        f"the replacement finds {found(new)} and counts {status['overruled_writes']} overruled "
        f"writes; the office's list is {listed}"
    )
    return listed != ["t/k"]


staged(main)
