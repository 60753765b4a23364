"""A tablet of 0.2.0 is upgraded with captures and deletes pending, in a region that shares its
captures and in one that holds them.

Right: its old folder exports and verifies, each write arrives once, and the back office's deletes
end captures of either format.
"""

from boots import delete
from bucket import node_on, staged
from frozen import old_tablet, thaw
from numbered import add_all, differs, fed, searched, shared

MODES = ("share", "hold")


def past(rig):
    for mode in MODES:
        node = node_on(rig, rig.dir / f"{mode}-store")
        node.call("PUT", "/v1/collection", {"dim": 32})
        node.call("PUT", "/v1/regions/a", {"captures": mode})
        tablet = old_tablet(rig, node, "0.2.0", region="a")
        add_all(tablet, kept=1, deleted=2, corrected=3, withdrawn=4)
        tablet.sync()
        delete(tablet, "deleted"), delete(tablet, "corrected")
        add_all(tablet, corrected=5, new=6, regretted=7)
        delete(tablet, "regretted")
        tablet.kill()
        (rig.dir / "t").rename(rig.dir / mode)
        tablet.log = tablet.log.rename(rig.dir / f"{mode}.log")


def is_wrong(rig, thawed, mode):
    node, out = node_on(rig, rig.dir / f"{mode}-store"), rig.dir / f"{mode}.jsonl"
    node.delete("a", ["t/withdrawn"])
    rig.cli("export", "--device", rig.dir / mode, out)
    rig.cli("verify", rig.dir / mode)
    tablet, left = thawed.tablet(node, mode), {"kept": 1, "corrected": 5, "new": 6}
    pairs = [
        (len(out.read_text().splitlines()), 4),
        (tablet.status()["pending"], 6),
        (searched(tablet), left | {"withdrawn": 4}),
        (tablet.sync()["pending"], 0),
        (searched(tablet), left),
        (fed(node), [1, 2, 3, 4, 5, 6, 7]),
        (shared(node), left if mode == "share" else {}),
    ]
    # One was logged in each format.
    node.delete("a", ["t/kept", "t/new"])
    tablet.sync()
    return differs(*pairs, (searched(tablet), {"corrected": 5}))


def main(rig, _):
    thawed = thaw(rig, past)
    return max(is_wrong(rig, thawed, mode) for mode in MODES)


staged(main)
