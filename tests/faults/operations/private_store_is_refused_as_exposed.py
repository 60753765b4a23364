"""A store lies in a folder of mode 700, which no other user can enter. Its files get the group's
bits, as a Kubernetes volume with `fsGroup` does at each mount. The node then refuses to start,
saying that other users could read its key. Removing `tls/exposed`, "to go on trusting it", holds
only until the next mount.

Right: the node starts, at least once the operator has chosen to trust the authority. CONTROL=1
changes no mode.
"""

import os

from bucket import last_line, staged, tls_node


def main(rig, _):
    store, started = rig.dir / "store", []
    assert rig.dir.stat().st_mode & 0o077 == 0
    first = tls_node(rig, store)
    assert first.url
    first.kill()
    for _ in range(3):
        for path in [] if os.environ.get("CONTROL") else [store, *store.rglob("*")]:
            path.chmod(path.stat().st_mode | (0o2070 if path.is_dir() else 0o060))
        node = tls_node(rig, store)
        node.kill()
        started.append(bool(node.url))
        (store / "tls/exposed").unlink(missing_ok=True)
    print(f"started: {started}", "" if node.url else last_line(node.log.read_text()))
    return not started[-1]


staged(main)
