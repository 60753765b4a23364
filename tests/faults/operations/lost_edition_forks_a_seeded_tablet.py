"""A tablet that is seeded from a bundle never syncs if the store has lost that version's edition.

The newest edition is damaged or lost after a bundle was made. The region publishes its log again,
and a tablet that had synced to that version catches up. A seeded one has no witness, and is told
for good that the cloud has lost history, so no delete reaches it. HARM=flip damages the edition
instead.

Right: tablets that had the edition's version catch up by comparison (docs/publishing.md).
CONTROL=1 harms nothing.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors
from rig import Refused


def main(rig, _):
    store, bundle, values = rig.dir / "live", rig.dir / "bundle", vectors(200)
    node = node_on(rig, store)
    node.upsert("r", [f"a{at}" for at in range(100)], values[:100])
    synced = rig.tablet("synced", node.url)
    synced.sync()
    node.upsert("r", [f"b{at}" for at in range(100)], values[100:])
    synced.sync()
    rig.cli("bundle", "--region", "r", bundle)
    seeded = rig.tablet("seeded", node.url, flags=["--manual-sync", "--seed", bundle])
    node.kill()
    newest = max((store / "published/r/editions/slots").iterdir())
    if os.environ.get("CONTROL"):
        pass
    elif os.environ.get("HARM") == "flip":
        newest.write_bytes(newest.read_bytes()[:-1] + b"?")
    else:
        newest.unlink()
    node.start()
    node.delete("r", ["a0"])
    print("verify:", last_line(attempt(rig, "verify", "--store", store)[1]))
    failed = False
    for tablet in (synced, seeded, seeded):
        try:
            tablet.sync(20)
        except Refused as refusal:
            print(f"{tablet.log.stem} can't sync: {refusal}")
        is_found = "a0" in tablet.ids(values[0])
        print(f"{tablet.log.stem} finds the deleted record: {is_found}")
        failed |= is_found
    return failed


staged(main)
