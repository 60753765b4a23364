"""An operator moves a tablet, and the depot opens it with the new region's bundle, on a working
link.

The open refuses the bundle, since the tablet has yet to hear of the move. Unless that is tried
again, the sync downloads the whole region, and clears `last_error`. Right: "The next sync
fetches only what has changed since" (docs/app-guide.md). CONTROL=1 first lets the tablet hear of
the move, and opens it again.
"""

import contextlib

from office import CONTROL, cloud, finish, vectors

import cellsync

with cloud() as (office, folder):
    office.upsert("north", ["a"], vectors(1))
    office.upsert("south", [f"s{row}" for row in range(10_000)], vectors(10_000, seed=1))
    options = {"cloud": office.url, "token": office.enroll("t", "north"), "auto_sync": False}
    with cellsync.Device.open(folder / "t", **options) as tablet:
        tablet.sync()
    office.reassign("t", "south")
    office.bundle("south", folder / "south.bundle")
    if CONTROL:
        with (
            cellsync.Device.open(folder / "t", **options) as tablet,
            contextlib.suppress(cellsync.Error),
        ):
            tablet.sync(max_bytes=20_000)
    with cellsync.Device.open(folder / "t", seed=folder / "south.bundle", **options) as tablet:
        print("after the open:", tablet.status().last_error)
        status = tablet.sync()
    size = (folder / "south.bundle").stat().st_size
print(
    f"the bundle has {size} bytes, and the sync downloaded {status.received_bytes}; "
    f"last_error: {status.last_error}"
)
finish(status.received_bytes > size / 2)
