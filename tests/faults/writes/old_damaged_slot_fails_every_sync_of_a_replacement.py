"""One bit flips in an old slot, which is long published and has another tablet's capture. Two
folders of the name t then capture different keys.

Each sync of the second now times out, as its check reads the region's whole log. Its writes and
the deletes do get through. On 0.5.0 the sync succeeds.

Right: the sync succeeds. With CONTROL=1 nothing is damaged.
"""

import shutil
from pathlib import Path

from boots import close, found
from bucket import staged, vectors
from rig import status_of
from twins import CONTROL, capture, cloud_with_twins


def main(rig, _):
    node, folder = cloud_with_twins(rig, "share")
    other = rig.tablet("u", node.url)
    for key in "abcd":
        capture(other, key, "old"), other.sync(60)
    slot = sorted((rig.dir / "store").rglob("regions/r/slots/*"))[-2]
    for seed in range(80):
        node.upsert("r", ["manual"], vectors(1, seed=seed))
    found(node, "/v1/regions/r/search"), close(node)
    if not CONTROL:
        data = bytearray(slot.read_bytes())
        data[len(data) // 2] ^= 1
        slot.write_bytes(data)
    shutil.rmtree(Path(node.args[node.args.index("--cache") + 1])), node.start()

    first, second = folder("first"), folder("second")
    second.sync(60), capture(first, "j", "one"), first.sync(60), other.sync(60)
    capture(second, "k", "two")
    statuses = [status_of(lambda: second.sync(8)) for _ in range(2)]
    print(f"the syncs answer {statuses}: {second.status()['last_error']}")
    return statuses != [200, 200]


staged(main)
