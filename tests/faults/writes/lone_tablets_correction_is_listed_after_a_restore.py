"""A tablet captures `photo-1`, is wiped, gets a new token and downloads that record again. The
cloud is restored with `--lost-store`. The tablet corrects the record before its next sync.

No other folder has ever had its name, yet the id is listed as a conflict, for the office and the
app.

Right: only ids that two folders have written without knowing of each other are listed.
With CONTROL=1 the cloud is not restored.
"""

from bucket import staged
from rig import status_of
from twins import CONTROL, capture, cloud_with_twins, listed


def main(rig, _):
    node, folder = cloud_with_twins(rig, "share")
    tablet = folder("only")
    capture(tablet, "photo-1", "cracked insulator"), tablet.sync(60)
    rig.cli("revoke", "t", "--wipe"), status_of(lambda: tablet.sync(60))
    assert tablet.status()["wiped"]
    tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "r")
    tablet.restart(), tablet.sync(60)

    if not CONTROL:
        rig.cli("backup", "--store", rig.dir / "store", rig.dir / "copy"), node.kill()
        rig.cli("restore", "--store", rig.dir / "copy", "--lost-store", rig.dir / "store")
        node.args[node.args.index("--store") + 1] = str(rig.dir / "copy")
        node.start()
    tablet.call("POST", "/v1/delete", {"ids": ["t/photo-1"]})
    capture(tablet, "photo-1", "two cracked insulators"), tablet.sync(60)

    in_office, in_app = listed(node), tablet.status()["conflicts"]
    print(f"conflicts listed: {len(in_office)} in the office, {len(in_app)} in the app")
    return bool(in_office or in_app)


staged(main)
