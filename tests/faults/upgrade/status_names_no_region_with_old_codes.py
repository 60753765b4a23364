"""The status doesn't name a region whose codes are from before 0.4.0, and lose recall.

Release 0.3.0 imports one region, and 0.4.0 finishes the upgrade and imports another. So nothing but
the codes themselves tells the two apart.

Right: a warning names the first alone, with the remedy, and goes once that has been applied.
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

    before = warning()
    node.delete("north", [str(n) for n in range(COUNT)])
    rig.load("north", records)
    print(f"the status says {before!r}, and after the remedy {warning()!r}")
    return "north" not in before or "south" in before or "import" not in before or bool(warning())


staged(main)
