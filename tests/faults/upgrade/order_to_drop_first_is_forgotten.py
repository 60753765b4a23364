"""A tablet "must no longer read" region a, so the operator moves it to b with `drop_first`. The
cloud forgets that order if, before the tablet has obeyed it, the token is replaced, or the tablet
polls with 0.2.0 and is then upgraded. The tablet learns of its move, and goes on searching a for
the whole download of b.

Right: a tablet of this release drops a before it downloads b. CONTROL=1 does neither of the two.
"""

import os
import shutil

from bucket import staged, vectors
from rig import binary, status_of

CONTROL = bool(os.environ.get("CONTROL"))
OLD = os.environ["CELLSYNC_0_2_0_BIN"]


def stop(server):
    server.process.terminate()
    server.process.wait()


def run(tablet, program, empty=False):
    """Starts the tablet again with another program, and perhaps on an empty folder."""
    stop(tablet)
    if empty:
        shutil.rmtree(tablet.args[3])
    tablet.args[0] = program
    tablet.start()


def add(tablet, key, number):
    tablet.add(vectors(1, seed=number), key=key, payload={"n": number})


def captures(tablet):
    records = tablet.call("POST", "/v1/list", {"own_captures": True})["records"]
    return {record["id"]: record["payload"]["n"] for record in records}


def cloud_with(rig, mode, regions="a"):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32, "metric": "cosine"})
    for region in regions:
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.upsert(region, ["x"], vectors(1))
    return node


def main(rig, _):
    node = cloud_with(rig, "share", "ab")
    node.upsert("b", [f"r{i}" for i in range(5000)], vectors(5000))
    kept = []
    for name in ("new-token", "upgraded"):
        tablet = rig.tablet(name, node.url, "a")
        is_old = name == "upgraded" and not CONTROL
        run(tablet, OLD if is_old else binary(), empty=True)
        tablet.sync()

        def sync_a_little():
            status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 20_000}))

        rig.cli("reassign", name, "--region", "b", "--drop-first")
        if is_old:
            sync_a_little()
        elif not CONTROL:
            tablet.env["CELLSYNC_TOKEN"] = rig.cli("enroll", name, "--replace")
        run(tablet, binary())
        sync_a_little()
        sync_a_little()
        status = tablet.status()
        assert status["regions"] == ["b"]
        assert "b" not in status["versions"]
        kept += [name] * ("a" in status["versions"])
    print(f"tablets that still search a: {kept}")
    return bool(kept)


staged(main)
