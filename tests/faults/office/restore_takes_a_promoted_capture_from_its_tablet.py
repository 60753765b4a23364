"""A held capture is ten days old. The store is backed up, and only then is the capture promoted.
The store is restored.

The restore undoes the promotion, so the cloud holds the capture as live again. But its tablet
dropped the original as soon as it saw the promotion, since its seven days count from the
confirmation. So the tablet no longer finds its own capture, which nobody has deleted, and says that
its answers are complete. Needs faketime.

Right: a capture stays in its tablet's searches until it is deleted or overwritten, also across
`restore --lost-store`.
"""

import os
import time

from boots import faketime_library
from bucket import node_on, staged, vectors


def stop(server):
    server.process.terminate()  # so that faketime tidies up
    server.process.wait()


def main(rig, _):
    live, new, photo = rig.dir / "live", rig.dir / "live-2", vectors(1, seed=1)
    library = faketime_library()
    faked = {
        "LD_PRELOAD": library,
        "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "clock"),
        "FAKETIME_NO_CACHE": "1",
    }

    def set_day(day):
        (rig.dir / "next").write_text(f"+{int(day * 86400)}\n")
        (rig.dir / "next").replace(rig.dir / "clock")
        time.sleep(4 if day else 0)

    set_day(0)
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", node.url)
    for server in (node, tablet):
        server.env |= faked
        server.restart()
        server.kill = lambda server=server: stop(server)
    ids = tablet.add(photo)
    tablet.sync()
    age = 1 if os.environ.get("CONTROL") else 10
    set_day(age)
    tablet.sync()
    rig.cli("backup", "--store", live, new)
    assert node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"] == ids
    tablet.sync()
    set_day(age + 0.5)
    tablet.sync()
    assert ids[0] in tablet.ids(photo[0])

    node.kill()
    rig.env |= faked
    rig.cli("restore", "--store", new, "--lost-store", live)
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    status, is_found = tablet.sync(), ids[0] in tablet.ids(photo[0])
    is_live = node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"] == ids
    print(
        f"the tablet finds its capture: {is_found} (complete: {status['complete']}); the cloud "
        f"holds it as live: {is_live}"
    )
    return not is_found


staged(main)
