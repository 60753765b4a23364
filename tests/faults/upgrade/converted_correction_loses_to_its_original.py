"""A cloud has had a `restore --accept-loss`, so it stamps the writes of a 0.2.0 tablet with a high
time. Such a tablet adds two captures, and the cloud is backed up. The tablet corrects one, deletes
the other, syncs, is upgraded, and syncs. Its converted writes keep their numbers, 3 to 5, as their
times, and those are now final. The store is lost, and is restored from the backup. The tablet sends
the three writes again, and they lose to the two adds that they followed. The correction is gone
from the tablet and the region, and both old captures are back.

Right: a write beats every write that its writer knew of, so only the correction is left.
"""

from boots import close
from bucket import node_on, staged
from frozen import old_tablet, thaw
from numbered import add, captures, cloud_with


def restore(rig, node, store):
    close(node)
    rig.cli("restore", "--store", rig.dir / store, "--accept-loss")
    node.args[3] = str(rig.dir / store)
    node.start()


def past(rig):
    node = cloud_with(rig, "share")
    tablet = old_tablet(rig, node, "0.2.0", region="a")
    rig.cli("backup", "--store", rig.dir / "store", rig.dir / "moved")
    restore(rig, node, "moved")  # as the changelog asks of a store that was moved by `backup`

    add(tablet, "corrected", 1)
    add(tablet, "deleted", 2)
    tablet.sync()
    rig.cli("backup", "--store", rig.dir / "moved", rig.dir / "backup")
    tablet.call("POST", "/v1/delete", {"ids": ["t/corrected", "t/deleted"]})
    add(tablet, "corrected", 3)
    tablet.sync()
    close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    node = node_on(rig, rig.dir / "moved")
    tablet = thawed.tablet(node)
    tablet.sync()
    assert captures(tablet) == {"t/corrected": 3}

    restore(rig, node, "backup")
    tablet.sync()
    in_cloud = node.call("GET", "/v1/regions/a/records/t%2Fcorrected")["payload"]["n"]
    print(
        f"the tablet has {captures(tablet)}, and the cloud's t/corrected is {in_cloud}; right is "
        f"only t/corrected, 3"
    )
    return captures(tablet) != {"t/corrected": 3} or in_cloud != 3


staged(main)
