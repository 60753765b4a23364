"""A restore that reports no loss undoes a patch that its backup has.

An earlier `restore --accept-loss` has lost a tablet's correction. The back office patches that
record, and a backup is made. The tablet then resends its correction, and the cloud logs the patch
again behind it, so the patch holds. That backup is restored with the lost store, which is whole.
The restore keeps the resend, but drops the repeat as a patch from after the backup.

Right: a write that both the backup and the lost store have survives. CONTROL=1 has the tablet
resend before that backup.
"""

import os

from boots import add, delete
from bucket import node_on, staged, vectors


def main(rig, _):
    first, second, third = (rig.dir / f"live-{number}" for number in (1, 2, 3))

    def restore(store, *how):
        node.kill()
        rig.cli("restore", "--store", store, *how)
        node.args[node.args.index("--store") + 1] = str(store)
        node.start()

    def payload():
        return node.call("GET", "/v1/regions/r/records/t%2Fk")["payload"]

    node = node_on(rig, first)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    add(tablet, "k", "original")
    tablet.sync(30)
    rig.cli("backup", "--store", first, second)
    delete(tablet, "k")
    add(tablet, "k", "corrected")
    tablet.sync(30)
    restore(second, "--accept-loss")

    node.change("r", patch=[{"id": "t/k", "payload": "patched"}])
    if os.environ.get("CONTROL"):
        tablet.sync(30)
    rig.cli("backup", "--store", second, third)
    tablet.sync(30)
    assert payload() == "patched"
    restore(third, "--lost-store", second)
    print(f"after the restore, the payload is {payload()!r}")
    return payload() != "patched"


staged(main)
