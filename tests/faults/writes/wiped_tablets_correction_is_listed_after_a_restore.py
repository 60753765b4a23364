"""A tablet captures `photo-1` in a region that holds, and syncs. The cloud is restored with
`--lost-store`. The tablet is opened again, corrects the capture, and is wiped. It gets a new
token, and syncs.

The wipe has made it forget its first capture, and the restore how far it had heard. So the id is
listed as a conflict, though no other folder has had its name. No write is harmed.

Right: nothing is listed. With CONTROL=1 the cloud is not restored.
"""

from bucket import staged
from rig import status_of
from twins import CONTROL, capture, cloud_with_twins, listed, looked_up


def main(rig, _):
    node, folder = cloud_with_twins(rig, "hold")
    tablet = folder("only")
    capture(tablet, "photo-1", "cracked insulator"), tablet.sync(60)
    if not CONTROL:
        rig.cli("backup", "--store", rig.dir / "store", rig.dir / "copy"), node.kill()
        rig.cli("restore", "--store", rig.dir / "copy", "--lost-store", rig.dir / "store")
        node.args[node.args.index("--store") + 1] = str(rig.dir / "copy")
        node.start()
    tablet.restart()
    tablet.call("POST", "/v1/delete", {"ids": ["t/photo-1"]})
    capture(tablet, "photo-1", "two cracked insulators")
    rig.cli("revoke", "t", "--wipe"), status_of(lambda: tablet.sync(60))
    assert tablet.status()["wiped"]
    tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "r")
    tablet.restart(), tablet.sync(60)

    assert looked_up(node, "t/photo-1")["payload"] == {"note": "two cracked insulators"}
    print(f"listed: {listed(node)}")
    return bool(listed(node))


staged(main)
