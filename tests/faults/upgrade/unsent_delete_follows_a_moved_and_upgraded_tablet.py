"""A tablet of 0.2.0 has an unsent delete. Its records are copied to another region, and it is moved
there and upgraded.

Right: the delete holds in both regions.
"""

from boots import delete
from bucket import staged, vectors
from frozen import old_tablet, thaw
from numbered import add_all, cloud_with, differs, searched, shared


def past(rig):
    tablet = old_tablet(rig, cloud_with(rig, "share", "ab"), "0.2.0", region="a")
    add_all(tablet, kept=1, deleted=2)
    tablet.sync()
    delete(tablet, "deleted")


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    copies = [
        {"id": f"t/{key}", "vector": vectors(1, seed=number)[0], "payload": {"n": number}}
        for key, number in (("kept", 1), ("deleted", 2))
    ]
    node.change("b", upsert=copies)
    node.call("PUT", "/v1/devices/t", {"regions": ["b"]})
    tablet = thawed.tablet(node)
    tablet.sync()
    return differs(([searched(tablet), shared(node, "a"), shared(node, "b")], [{"kept": 1}] * 3))


staged(main)
