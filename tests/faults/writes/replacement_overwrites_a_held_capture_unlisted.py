"""A tablet captures `photo-1` in a region that holds its captures, syncs, and is lost. Its
replacement syncs, as a new tablet does first, and later captures something else as `photo-1`.

The replacement knows nothing of the first capture, since nobody downloads a held one: `get` is 404,
and the add is taken. Yet no conflict is listed, for the office or for the app. The first capture,
which nobody has reviewed, can no longer be promoted, and nothing points to it.

Right: the id is listed as a conflict once the replacement has synced, or its add is refused.
With CONTROL=1 the replacement makes its capture before its first sync.
"""

from bucket import staged
from rig import status_of
from twins import CONTROL, capture, cloud_with_twins, listed, looked_up


def main(rig, _):
    node, folder = cloud_with_twins(rig, "hold")
    lost = folder("lost")
    capture(lost, "photo-1", "cracked insulator"), lost.sync(60), lost.kill()

    new = folder("replacement")
    CONTROL or new.sync(60)
    assert status_of(lambda: new.call("GET", "/v1/records/t%2Fphoto-1")) == 404
    if status_of(lambda: capture(new, "photo-1", "a sound pole")) == 409:
        return print("the add was refused")
    new.sync(60), new.sync(60)

    in_office, in_app = listed(node), new.status()["conflicts"]
    found = looked_up(node, "t/photo-1")
    print(
        f"t/photo-1 has {len(found['writes'])} captures, and is now {found['payload']}; "
        f"conflicts listed: {len(in_office)} in the office, {len(in_app)} in the app"
    )
    return in_office != ["t/photo-1"]


staged(main)
