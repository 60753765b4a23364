"""The store loses an old edition, and the operator asks for a rollback to its version. That gets
500, as for a fault of the node, and not the 410 which says that the version is out of reach.

Right: the rollback is made, or gets 410. CONTROL=1 loses nothing.
"""

import shutil

from boots import close
from bucket import node_on, staged, vectors
from rig import status_of
from steps import CONTROL


def main(rig, _):
    store, editions = rig.dir / "live", []
    node = node_on(rig, store)
    for at in range(5):
        node.upsert("r", [f"a{at}"], vectors(1, seed=at))
        version = node.call("GET", "/v1/regions/r")["version"]
        editions.append((version, max(store.glob("published/r/editions/slots/" + "?" * 16))))
    version, edition = editions[2]
    close(node), shutil.rmtree(node.log.with_suffix(""))
    if not CONTROL:
        edition.unlink()
    node.start()
    status = status_of(lambda: node.call("POST", "/v1/regions/r/rollback", {"version": version}))
    print(f"the rollback gets {status}")
    return status not in (200, 410)


staged(main)
