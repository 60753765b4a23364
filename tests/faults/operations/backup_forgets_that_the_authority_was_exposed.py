"""A store's authority was readable by all users, so its nodes refuse it. A backup copies the
authority but not `tls/exposed`, so the restored store serves from the exposed key, and nobody was
ever asked.

Right: a node refuses the restored store's authority too. CONTROL=1 starts it on the original store.
"""

import os

from bucket import staged, tls_node, vectors


def main(rig, _):
    live, new = rig.dir / "live", rig.dir / "live-2"
    node = tls_node(rig, live)
    rig.env |= {"CELLSYNC_URL": f"https://localhost:{node.port}", "CELLSYNC_CA": str(node.ca)}
    rig.load("r", vectors(5))
    node.kill()
    for path in [rig.dir, live, *live.rglob("*")]:
        path.chmod(0o755 if path.is_dir() else 0o644)
    rig.cli("backup", "--store", live, new)
    rig.cli("restore", "--store", new, "--lost-store", live)
    after = tls_node(rig, live if os.environ.get("CONTROL") else new)
    is_served = bool(after.url) and after.ca.read_bytes() == node.ca.read_bytes()
    print(f"the exposed authority is served: {is_served}")
    return is_served


staged(main)
