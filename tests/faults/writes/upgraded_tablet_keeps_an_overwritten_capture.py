"""A tablet of 0.5.0 captures `k` in a region that holds. A second folder overwrites it. The tablet
sends one more capture, and is then upgraded.

It never learns of its twin, so it goes on finding the loser and counts no overruled write, though
reviewing.md says that a loser leaves at the next sync. It needs CELLSYNC_0_5_0_BIN.

Right: the loser leaves. With CONTROL=1 the tablet sends nothing after its twin.
"""

import os
import shutil

from boots import found
from bucket import staged
from rig import binary
from twins import CONTROL, capture, cloud_with_twins, listed


def main(rig, _):
    node, folder = cloud_with_twins(rig, "hold")
    first, second = folder("first"), folder("second")
    first.kill(), shutil.rmtree(rig.dir / "first")
    first.args[0] = os.environ["CELLSYNC_0_5_0_BIN"]
    first.start()
    capture(first, "k", "one"), first.sync(60)
    capture(second, "k", "another"), second.sync(60)
    if not CONTROL:
        capture(first, "j", "later"), first.sync(60)
    assert listed(node) == ["t/k"]

    first.args[0] = binary()
    first.restart(), first.sync(60)
    count = first.sync(60)["overruled_writes"]
    print(f"the upgraded tablet finds {found(first)}, and counts {count} overruled writes")
    return "t/k" in found(first)


staged(main)
