"""A tablet saves a photo. Its region is set to hold, the tablet syncs and hears of that, and the
region is set back to share before the photo goes up. The tablet makes no capture in between.

The manual says that such a photo goes to the inbox. It is shared, and another tablet fetches it.

Right: the other tablet can't fetch it. With CONTROL=1 the tablet makes a capture while the region
holds.
"""

import os

from boots import add
from bucket import staged
from steps import CONTROL, cloud_with_files, read, save, sync_files


def main(rig, _):
    node = cloud_with_files(rig, "hold")
    tablet, other = rig.tablet("t", node.url), rig.tablet("u", node.url)
    add(tablet, "earlier", "a capture"), tablet.sync(60)
    rig.cli("region", "r", "--captures", "share"), tablet.sync(60)

    name = save(tablet, os.urandom(50_000))
    rig.cli("region", "r", "--captures", "hold"), tablet.sync(60)
    CONTROL and add(tablet, "k", "a capture"), tablet.sync(60)
    rig.cli("region", "r", "--captures", "share"), tablet.sync(60), sync_files(tablet)

    other.call("POST", "/v1/files/want", {"names": [name]}), sync_files(other)
    has_it = bool(read(other, f"/v1/files/{name}"))
    print(f"another tablet has the photo: {has_it}")
    return has_it


staged(main)
