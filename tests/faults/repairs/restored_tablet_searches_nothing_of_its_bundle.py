"""A tablet that is restored from last night's backup takes last week's bundle, and searches none of
it.

The folder has `captures/` and `identity.*`, as the app guide advises, so it has no copy of the
region. `seed` succeeds, and `last_error` is empty. But the bundle is older than the last version
that the journal knows, so its records stay hidden until a sync. A tablet that leaves the depot then
has nothing to search. The guide names no such case, and a folder with no backup at all searches the
same bundle at once.

Right: the bundle's records are searched, or `seed` fails, or `last_error` says why they aren't.
CONTROL=1 makes the bundle after the backup.
"""

import os
import shutil

from boots import close
from bucket import staged, vectors
from rig import status_of

RECORDS = 3_000


def main(rig, _):
    node, points, bundle = rig.node(), vectors(RECORDS + 2), rig.dir / "r.bundle"
    rig.load("r", points[:RECORDS])
    rig.cli("region", "r", "--captures", "hold")
    rig.cli("bundle", "--region", "r", bundle)
    tablet, folder, backup = rig.tablet("t", node.url), rig.dir / "t", rig.dir / "backup"
    node.upsert("r", ["new"], points[-2:-1])
    tablet.add(points[-1:])
    tablet.sync()
    close(tablet)
    shutil.copytree(folder / "captures", backup / "captures")
    for identity in folder.glob("identity.*"):
        shutil.copy(identity, backup)
    if os.environ.get("CONTROL"):
        rig.cli("bundle", "--region", "r", bundle)

    shutil.rmtree(folder)
    backup.rename(folder)
    node.kill()
    tablet.start()
    answer = status_of(lambda: tablet.call("POST", "/v1/seed", {"bundle": str(bundle)}))
    status = tablet.status()
    print(
        f"seed got {answer}, last_error is {status['last_error']!r}, and {status['count']} records "
        f"are searched"
    )
    return answer == 200 and not status["last_error"] and status["count"] < RECORDS


staged(main)
