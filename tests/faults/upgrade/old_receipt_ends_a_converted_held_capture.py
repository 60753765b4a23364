"""A tablet on this release deletes a capture, syncs, and goes back to 0.2.0 on an empty folder, as
the manual allows. There it adds that key again, in a region that holds its captures, and it is
later upgraded for good. Whenever it next reads its receipts from the start, here after a restore
that loses nothing, it takes the receipt of the old delete for a later write, because its time is
above the numbers of the converted writes. The confirmed capture leaves its search, though nobody
has deleted it.

Right: the capture stays.
"""

from boots import close
from bucket import staged
from frozen import image, old, thaw
from numbered import add, captures, cloud_with


def past(rig):
    node = cloud_with(rig, "hold")
    tablet = rig.tablet("t", node.url, "a")
    add(tablet, "k", 1)
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    tablet.sync()
    image(tablet, old("0.2.0"))
    tablet.sync()
    add(tablet, "k", 2)
    tablet.sync()
    close(tablet)


def main(rig, _):
    thawed = thaw(rig, past)
    node = rig.node()
    tablet = thawed.tablet(node)
    tablet.sync()
    assert captures(tablet) == {"t/k": 2}

    close(node)
    rig.cli("backup", "--store", rig.dir / "store", rig.dir / "copy")
    rig.cli("restore", "--store", rig.dir / "copy", "--lost-store", rig.dir / "store")
    node.args[3] = str(rig.dir / "copy")
    node.start()
    tablet.sync()
    status = tablet.sync()
    print(
        f"the tablet has {captures(tablet)}, with complete {status['complete']} and "
        f"{status['overruled_writes']} overruled; right is t/k, 2"
    )
    return captures(tablet) != {"t/k": 2}


staged(main)
