"""A rollback is confirmed and changes nothing, once a damaged edition has been put back.

The newest edition is damaged, and a node passes over it. The operator copies the backup's object
into the store, as the manual says. A rollback to the version before that edition then gets 200 and
a version, but the record that it should remove stays, in the cloud and on a tablet.

Right: the rollback takes effect, or is refused. CONTROL=1 doesn't put the edition back.
"""

import os

from bucket import attempt, node_on, staged, vectors
from rig import Server, status_of


def main(rig, _):
    store, values = rig.dir / "live", vectors(3)
    node = node_on(rig, store)
    for at, id_ in enumerate(["a", "b", "wrong"]):
        node.upsert("r", [id_], values[at : at + 1])
        node.call("GET", "/v1/regions/r")
    node.kill()
    edition = max(store.glob("published/r/editions/slots/????????????????"))
    sound = edition.read_bytes()
    edition.write_bytes(sound[:-3])
    node.start()
    status_of(lambda: Server.call(node, "GET", "/v1/regions/r"))
    node.kill()
    if not os.environ.get("CONTROL"):
        edition.write_bytes(sound)
    node.start()
    status = status_of(lambda: node.call("POST", "/v1/regions/r/rollback", {"version": 2}))
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    ids = sorted(tablet.ids(values[2]))
    print("verify:", attempt(rig, "verify", "--store", store))
    print(f"the rollback to version 2 gets {status}, and a tablet then has {ids}")
    return status == 200 and ids != ["a", "b"]


staged(main)
