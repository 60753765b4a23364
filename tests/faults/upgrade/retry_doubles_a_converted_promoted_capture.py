"""A tablet of 0.2.0 uploads a held capture, and is upgraded. Afterwards the back office promotes
the capture, and the tablet syncs. The app repeats the add with the same key and content. The tablet
has the record, yet takes the add as new, so the capture is in the feed twice. Other content under a
promoted key is taken too.

Right: "a promoted capture keeps its key". The retry changes nothing or is a conflict, and other
content is a conflict.
"""

from boots import close
from bucket import staged
from frozen import old_tablet, thaw
from numbered import add, captures, cloud_with
from rig import status_of


def past(rig):
    tablet = old_tablet(rig, cloud_with(rig, "hold"), "0.2.0", region="a")
    add(tablet, "retried", 1)
    add(tablet, "reused", 2)
    tablet.sync()
    close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)
    tablet.sync()
    answer = node.call("POST", "/v1/regions/a/promote", {"ids": ["t/retried", "t/reused"]})
    assert len(answer["promoted"]) == 2
    tablet.sync()
    assert captures(tablet) == {"t/retried": 1, "t/reused": 2}

    retry = status_of(lambda: add(tablet, "retried", 1))
    reuse = status_of(lambda: add(tablet, "reused", 9))
    tablet.sync()
    times = sum(id_ == "t/retried" for id_, _ in node.feed("a"))
    print(
        f"the retry: {retry}, and it is in the feed {times} times; other content under a promoted "
        f"key: {reuse}"
    )
    return (times, reuse) != (1, 409)


staged(main)
