"""The status doesn't name a region whose codes are from 0.4.0 or earlier, and lose recall.

Release 0.3.0 imports one region, and 0.4.0 finishes the upgrade and imports another. This release
imports a third.

Right: a warning names the first two alone, with the remedy, and drops each once that has been
applied. Tablets then download the finer codes of the first, and next to nothing of the second.
"""

from boots import close
from bucket import staged, vectors
from frozen import age_heartbeats, old_node, thaw

COUNT = 3000


def past(rig):
    for region, release in [("north", "0.3.0"), ("south", "0.4.0")]:
        node = old_node(rig, release)
        node.upsert(region, [str(n) for n in range(COUNT)], vectors(COUNT, 64))
        node.call("POST", f"/v1/regions/{region}/search", {"vector": [1.0] * 64})
        close(node)


def main(rig, _):
    thaw(rig, past)
    age_heartbeats(rig.dir / "store")
    node, records = rig.node(), vectors(COUNT, 64)

    def warning():
        return "".join(it for it in node.call("GET", "/v1/status")["warnings"] if "0.4.0" in it)

    def cost_of_remedy(region):
        tablet = rig.tablet(f"in-{region}", node.url, region=region)
        whole = tablet.sync()["received_bytes"]
        rig.cli("region", region, "--recode")
        return tablet.sync()["received_bytes"] / whole - 1

    rig.load("east", records)
    before, north = warning(), cost_of_remedy("north")
    between, south = warning(), cost_of_remedy("south")
    print(f"the status says {before!r}, and after the remedy {warning()!r}")
    print(f"that cost tablets {north:.2f} and {south:.2f} of their regions")
    is_named = ": north, south." in before and "--recode" in before and ": south." in between
    return not is_named or bool(warning()) or north < 1 or south > 0.1


staged(main)
