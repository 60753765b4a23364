"""On default settings, `cellsync delete` can't remove a held capture that is over 30 days old.

The cloud lets an acknowledged capture go after 30 days. Its tablet searches the newest 200,000,
which is 40 days' worth at the brief's rate, and years' for a light user. The command looks the id
up, gets `unknown`, writes nothing and exits with 0. The tablet returns the capture after every
later sync. It needs faketime.

Right: after the command has succeeded and the tablet has synced, the capture is gone. A command
that fails is right too. CONTROL=1 sends the same delete over HTTP, on the same day.
"""

import os
import time

from boots import close, faketime_library
from bucket import attempt, last_line, staged, vectors

DAYS = 33


def main(rig, _):
    clock, points = rig.dir / "clock", vectors(101)
    clock.write_text("+0\n")
    faked = {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    node = rig.node()
    rig.load("r", points[:100])
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    for server in (node, tablet):
        close(server)
        server.env |= faked
        server.start()
    [id_] = tablet.add(points[100:], payload={"note": "a customer's name and address"})
    tablet.sync()
    rig.cli("ack", "--region", "r", node.call("GET", "/v1/regions/r/captures")["next"])

    for half_day in range(1, 2 * DAYS + 1):
        (rig.dir / "later").write_text(f"+{half_day * 43_200}\n")
        (rig.dir / "later").rename(clock)
        time.sleep(0.4)
        if half_day % 8 == 0:
            tablet.add(points[half_day][None])
            tablet.sync()
    time.sleep(2)
    tablet.sync()
    assert id_ in tablet.ids(points[100]), "the tablet has let the capture go"

    if os.environ.get("CONTROL"):
        code, said = 0, f"version {node.change('r', delete=[id_])}"
    else:
        code, said = attempt(rig, "delete", "--region", "r", "--yes", id_)
    tablet.sync()
    is_found = id_ in tablet.ids(points[100])
    print(
        f"the delete exited with {code}, {last_line(said)!r}; the tablet still finds it: {is_found}"
    )
    return code == 0 and is_found


staged(main)
