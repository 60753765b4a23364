"""A tablet of 0.2.0 has a shared capture in region a. It is imaged again, is given b and a, and is
upgraded, which makes it forget that a was its first region. Still offline, the app retries the add,
and then deletes the id. The delete succeeds, but searches go on returning the record until the next
sync.

Right: once its own delete has returned, a tablet never returns the record.
"""

from boots import close
from bucket import staged, vectors
from frozen import image, old, old_tablet, thaw
from numbered import add, cloud_with
from rig import status_of


def past(rig):
    node = cloud_with(rig, "share", "ab")
    tablet = old_tablet(rig, node, "0.2.0", region="a")
    add(tablet, "k", 1)
    tablet.sync()
    devices = [{"name": "t", "regions": ["b", "a"], "replace": True}]
    tablet.env["CELLSYNC_TOKEN"] = node.call("POST", "/v1/devices", {"devices": devices})["tokens"][
        0
    ]
    image(tablet, old("0.2.0"))
    tablet.sync()
    close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    tablet = thawed.tablet(rig.node())
    status_of(lambda: add(tablet, "k", 1))
    delete = status_of(lambda: tablet.call("POST", "/v1/delete", {"ids": ["t/k"]}))
    is_returned = "t/k" in tablet.ids(vectors(1, seed=1)[0])
    print(f"the delete: {delete}; the record is returned after it: {is_returned}")
    return is_returned


staged(main)
