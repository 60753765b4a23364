"""One bit flips in a backup's note of an admin request, under `requests/`. The lost store is whole,
and has that note.

The restore calls this a loss and demands --accept-loss, though it mends the note a moment later.
That sets the time floor, so the back office's next writes beat what an offline tablet wrote: a
correction is lost, a deleted capture back.

Right: the restore needs no --accept-loss, and the tablet's writes hold. CONTROL=1 flips nothing.
AUDIT=1 flips a bit of the audit in both stores instead. No record is lost then either, so the
writes must hold.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors


def flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) * 2 // 3] ^= 1
    path.write_bytes(data)


def main(rig, _):
    live, new, photos = (
        rig.dir / "live",
        rig.dir / "live-2",
        dict(zip("xy", vectors(2, seed=1), strict=False)),
    )
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    rig.cli("region", "r", "--captures", "share")

    def add(key, note):
        tablet.call(
            "POST", "/v1/add", {"records": [{"key": key, "vector": photos[key], "payload": note}]}
        )

    add("x", "old"), add("y", "old"), tablet.sync()
    rig.cli("backup", "--store", live, new)
    tablet.call("POST", "/v1/delete", {"ids": ["t/x", "t/y"]})
    add("x", "corrected")
    node.kill()
    if os.environ.get("AUDIT"):
        flip(min(new.glob("audit/slots/*"))), flip(min(live.glob("audit/slots/*")))
    elif not os.environ.get("CONTROL"):
        flip(min(new.glob("requests/*/*/*")))

    restore = ["restore", "--store", new, "--lost-store", live]
    code, said = attempt(rig, *restore)
    if code:
        print(f"refused: {last_line(said)}")
        rig.cli(*restore, "--accept-loss")
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    node.change(
        "r", delete=["t/x"], upsert=[{"id": "t/y", "vector": photos["y"], "payload": "reviewed"}]
    )
    status = tablet.sync()
    found = {
        hit["id"]: hit["payload"] for hit in tablet.search(photos["x"])["hits"] if hit["id"] != "a"
    }
    print(f"the tablet finds {found}, with {status['overruled_writes']} writes overruled")
    return found != {"t/x": "corrected"} or bool(code and not os.environ.get("AUDIT"))


staged(main)
