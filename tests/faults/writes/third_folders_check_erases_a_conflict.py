"""A tablet with an unsent `photo-1` is backed up, and lost. A replacement captures that key and
syncs. The backup is opened on another tablet, which corrects `photo-1` and syncs, so the id is
listed as a conflict. Then the lost tablet turns up, and syncs. It has nothing new to send.

The conflict leaves the office's list, though nobody has written the id again.

Right: a conflict stays listed until anyone writes its id again.
With CONTROL=1 the lost tablet doesn't sync.
"""

import shutil

from bucket import staged
from twins import CONTROL, capture, cloud_with_twins, listed, looked_up


def main(rig, _):
    node, folder = cloud_with_twins(rig, "hold")
    lost = folder("lost")
    capture(lost, "photo-1", "cracked insulator"), lost.kill()
    shutil.copytree(rig.dir / "lost", rig.dir / "restored")

    new, restored = folder("replacement"), folder("restored")
    capture(new, "photo-1", "a sound pole"), new.sync(60)
    restored.call("POST", "/v1/delete", {"ids": ["t/photo-1"]})
    capture(restored, "photo-1", "two cracked insulators"), restored.sync(60)
    before, writes = listed(node), looked_up(node, "t/photo-1")["writes"]
    assert before == ["t/photo-1"]

    lost.start(), CONTROL or lost.sync(60)
    assert looked_up(node, "t/photo-1")["writes"] == writes
    print(f"listed before the lost tablet's sync: {before}, and after it: {listed(node)}")
    return "t/photo-1" not in listed(node)


staged(main)
