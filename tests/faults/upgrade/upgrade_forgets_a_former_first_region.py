"""A tablet of 0.2.0 has shared captures in region a. It is imaged again, syncs, and is then given
the regions b and a. It still knows its keys in a: a retry changes nothing, other content is a
conflict, and a delete works. The app is upgraded. The conversion takes only regions whose logs have
writes for former first regions, so until the next sync the tablet has forgotten a. A retry is now a
new capture, which reaches the feed a second time, other content is taken under a used key, and a
delete is refused with 400.

Right: the upgraded tablet answers as it did before.
"""

from boots import close
from bucket import staged
from frozen import image, old, old_tablet, thaw
from numbered import add, captures, cloud_with
from rig import status_of


def past(rig):
    node = cloud_with(rig, "share", "ab")
    tablet = old_tablet(rig, node, "0.2.0", region="a")
    for number, key in enumerate(["retried", "reused", "deleted"]):
        add(tablet, key, number)
    tablet.sync()
    image(tablet, old("0.2.0"))
    tablet.sync()
    node.call("PUT", "/v1/devices/t", {"regions": ["b", "a"]})
    tablet.sync()
    close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)
    assert tablet.status()["complete"]
    assert len(captures(tablet)) == 3
    status_of(lambda: add(tablet, "retried", 0))
    reuse = status_of(lambda: add(tablet, "reused", 9))
    delete = status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": ["t/deleted"]}))
    tablet.sync()
    times = sum(id_ == "t/retried" for region in "ab" for id_, _ in node.feed(region))
    print(
        f"the retried capture is in the feeds {times} times; other content under a used key: "
        f"{reuse}; a delete: {delete}"
    )
    return (times, reuse, delete) != (1, 409, 200)


staged(main)
