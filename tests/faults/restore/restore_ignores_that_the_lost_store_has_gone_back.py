"""`restore --lost-store` takes a store that has gone back for a whole one, and reports no loss.

The store goes back to a snapshot, and so loses a revocation, a capture and two deletes. The node
notices, closes the cloud, and leaves its evidence in the store as `gone-back`. The operator follows
restores.md: stops the node, copies the nightly backup to a new prefix, and restores that with
`--lost-store` naming the closed store. The restore never reads that store's evidence. It exits 0
with no warning, and without --accept-loss. The revoked tablet syncs again and the deleted record is
back. As no loss was noted, the timestamps get no floor either: a delete that the operator repeats
after the restore is undone when the tablet sends its capture again.

Right: the restore "lists what it can't carry over, and stops", and goes on only with --accept-loss.
After that, "a capture that is sent again undoes no later write".
"""

import os
import shutil

from bucket import attempt, last_line, node_on, staged, vectors
from rig import status_of


def main(rig, _):
    live, nightly, new, snapshot = (
        rig.dir / name for name in ("live", "nightly", "live-2", "snapshot")
    )
    node = node_on(rig, live)
    base, photo = vectors(50), vectors(1, seed=1)
    node.upsert("r", [f"doc{at}" for at in range(50)], base)
    tablet, stolen = rig.tablet("t", node.url), rig.tablet("stolen", node.url)
    tablet.sync(), stolen.sync()
    rig.cli("backup", "--store", live, nightly)
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()

    [capture] = tablet.add(photo)
    tablet.sync()
    node.delete("r", ["doc0", capture])
    rig.cli("revoke", "stolen")
    tablet.sync()
    assert "doc0" not in tablet.ids(base[0])
    assert capture not in tablet.ids(photo[0])

    if not os.environ.get("CONTROL"):
        node.kill()
        shutil.rmtree(live)
        shutil.copytree(snapshot, live)
        node.start()
        assert status_of(lambda: tablet.sync(3)) != 200
        assert status_of(lambda: node.delete("r", ["doc1"])) == 503, "the cloud didn't close"
    node.kill()

    rig.cli("backup", "--store", nightly, new)
    code, said = attempt(rig, "restore", "--store", new, "--lost-store", live)
    is_silent = code == 0
    if code:
        print(f"the restore stopped: {last_line(said)}")
        rig.cli("restore", "--store", new, "--lost-store", live, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    node.delete("r", [capture])  # repeated before any tablet is let in
    tablet.sync(), tablet.sync()
    wrongs = {
        "the revoked tablet syncs": is_silent and status_of(lambda: stolen.sync(5)) == 200,
        "a deleted record is back": is_silent and "doc0" in tablet.ids(base[0]),
        "a delete that was confirmed after the restore is undone": capture in tablet.ids(photo[0]),
    }
    seen = [what for what, is_so in wrongs.items() if is_so]
    print(f"restore without --accept-loss exits {code}; {'; '.join(seen) or 'all is right'}")
    return bool(seen)


staged(main)
