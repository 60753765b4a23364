"""A tablet of 0.3.0 has shared 6,000 captures, and the back office has deleted one. It is in
step and is upgraded. It then takes no version before it has read all its receipts again, so one
delete needs dozens of syncs of 10 KB. No capture was ever held, and nothing was rolled back.

Right: a few small syncs bring one delete to a tablet that was in step.
"""

from boots import close
from bucket import staged, vectors
from frozen import old_tablet, thaw
from rig import status_of

RECORD = vectors(1)


def past(rig):
    node = rig.node()
    node.call("PUT", "/v1/regions/r", {"captures": "share"})
    node.upsert("r", ["a"], RECORD)
    tablet = old_tablet(rig, node, "0.3.0")
    for _ in range(20):
        # The same vectors each day keep the archive small.
        ids = tablet.add(vectors(300, seed=1))
        tablet.sync()
    node.delete("r", ids[:1])
    tablet.sync(), close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)

    node.delete("r", ["a"])
    syncs = 0
    while "a" in tablet.ids(RECORD[0]) and syncs < 100:
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 10_240, "timeout_s": 30}))
        syncs += 1
    print(f"the delete took {syncs} syncs")
    return syncs > 3


staged(main)
