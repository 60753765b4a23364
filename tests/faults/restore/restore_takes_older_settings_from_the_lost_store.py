"""A lost store that is behind the backup undoes the backup's own assignments and settings.

After a snapshot, the operator takes a tablet out of a region with --drop-first, and makes new
regions hold their captures. The nightly backup has both changes. Then the store goes back to the
snapshot. The operator restores the nightly backup by the steps of restores.md. The lost control
log is a prefix of the backup's, so there is nothing to carry over. Yet the restore logs the lost
store's older state over the backup's. It asks for --accept-loss only if a region's log is short
too, and never says that it undoes what the backup has.

Right: what the backup has and the lost store merely lacks stays as the backup has it, with or
without --accept-loss.
"""

import os
import shutil

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, _):
    live, nightly, new, snapshot = (
        rig.dir / name for name in ("live", "nightly", "live-2", "snapshot")
    )
    node = node_on(rig, live)
    base = vectors(50)
    for region in ("secret", "open"):
        node.upsert(region, [f"{region}{at}" for at in range(50)], base)
    rig.cli("collection", "--captures", "share")
    tablet = rig.tablet("t", node.url, "secret")
    tablet.sync()
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()

    rig.cli("reassign", "t", "--region", "open", "--drop-first")
    rig.cli("collection", "--captures", "hold")
    tablet.sync()
    assert tablet.ids(base[0], 1) == ["open0"]
    rig.cli("backup", "--store", live, nightly)
    node.kill()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(live)
        shutil.copytree(snapshot, live)

    rig.cli("backup", "--store", nightly, new)
    code, said = attempt(rig, "restore", "--store", new, "--lost-store", live)
    if code:
        print(f"the restore stopped: {last_line(said)}")
        if attempt(rig, "restore", "--store", new, "--lost-store", live, "--accept-loss")[0]:
            rig.cli("restore", "--store", new, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    tablet.sync()
    node.upsert("later", ["a"], base[:1])
    wrongs = {
        "the tablet is back in the region that it was taken from": "secret0" in tablet.ids(base[0]),
        "a new region shares its captures": node.call("GET", "/v1/regions/later")["captures"]
        != "hold",
    }
    seen = [what for what, is_so in wrongs.items() if is_so]
    print(
        f"restore without --accept-loss exits {code}; "
        f"{'; '.join(seen) or 'all is as the backup had it'}"
    )
    return bool(seen)


staged(main)
