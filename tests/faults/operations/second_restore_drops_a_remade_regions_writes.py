"""A second restore drops every later capture and delete of a region that was once deleted and made
again.

A snapshot is taken. Region r is deleted and loaded again, and a backup is made. The snapshot is put
back, takes one upsert, and is restored with the old store. Then a tablet uploads a capture, and the
back office deletes a record. Later the backup is restored with this sound store as the lost one. It
takes the backup's old deletion of r for the newest write, carries over nothing of r, and exits 0
without `--accept-loss`.

Right: the deleted record stays deleted, and the capture is in the feed though its tablet never
returns.
"""

import os
import shutil
import time

from bucket import attempt, node_on, staged, vectors


def main(rig, _):
    live, snapshot, nightly, new = (
        rig.dir / name for name in ("live", "snapshot", "nightly", "live-3")
    )
    node = node_on(rig, live)
    node.upsert("r", ["trial"], vectors(1))
    node.kill()
    shutil.copytree(live, snapshot)
    node.start()
    if not os.environ.get("CONTROL"):
        rig.cli("region", "r", "--delete")
    node.upsert("r", ["a", "withdrawn"], vectors(2))
    rig.cli("backup", "--store", live, nightly)
    node.kill()

    node = node_on(rig, snapshot)
    node.upsert("r", ["b"], vectors(1, seed=1))
    node.kill()
    rig.cli("restore", "--store", snapshot, "--lost-store", live)
    node.start()
    tokens = {name: rig.cli("enroll", name, "--region", "r") for name in "tu"}
    t, u = (rig.tablet_on(name, node.url, tokens[name], ["--manual-sync"]) for name in "tu")
    [capture] = t.add(vectors(1, seed=2))
    t.sync(30)
    node.delete("r", ["withdrawn"])
    u.sync(30)
    assert "withdrawn" not in u.ids(vectors(1)[0])
    for server in (t, u, node):
        server.kill()
    time.sleep(3)

    rig.cli("backup", "--store", nightly, new)
    code, said = attempt(rig, "restore", "--store", new, "--lost-store", snapshot)
    assert code == 0, said
    print(
        *(line for line in said.splitlines() if line.startswith(("kept", "carried", "warning"))),
        sep="\n",
    )
    node = node_on(rig, new)
    u = rig.tablet_on("u", node.url, tokens["u"], ["--manual-sync"])
    u.sync(30)
    is_back, is_fed = "withdrawn" in u.ids(vectors(1)[0]), capture in dict(node.feed("r"))
    print(
        f"a tablet finds the deleted record again: {is_back}; the feed has the confirmed capture: "
        f"{is_fed}"
    )
    return is_back or not is_fed


staged(main)
