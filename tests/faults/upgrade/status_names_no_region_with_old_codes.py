"""The status doesn't name a region whose codes are from before 0.4.0, and lose recall.

Release 0.3.0 imports one region, and 0.4.0 finishes the upgrade and imports another. So nothing but
the codes themselves tells the two apart.

Right: a warning names the first alone, with the remedy, and goes once that has been applied.
"""

import os
import shutil

from bucket import staged, vectors

COUNT = 3000


def main(rig, _):
    node, records = rig.node(), vectors(COUNT, 64)
    new = node.args[0]
    node.kill()
    for folder in ("store", "node0"):
        shutil.rmtree(rig.dir / folder)
    for region, release in [("north", "CELLSYNC_0_3_0_BIN"), ("south", "CELLSYNC_0_4_0_BIN")]:
        node.args[0] = os.environ[release]
        node.start()
        node.upsert(region, [str(n) for n in range(COUNT)], records)
        rig.tablet(region, node.url, region).sync()
        node.kill()
    node.args[0] = new
    node.start()

    def warning():
        return "".join(it for it in node.call("GET", "/v1/status")["warnings"] if "0.4.0" in it)

    before = warning()
    node.delete("north", [str(n) for n in range(COUNT)])
    rig.load("north", records)
    print(f"the status says {before!r}, and after the remedy {warning()!r}")
    return "north" not in before or "south" in before or "import" not in before or bool(warning())


staged(main)
