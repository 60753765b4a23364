"""A tablet is offline across a `restore --accept-loss`. Before that it has corrected one capture
and deleted another.

After the restore the back office reviews the two old captures: it rejects the first, and upserts
the second. Its writes take the time of the restore, so they beat the tablet's, which no history
ever had. The correction leaves every search, and the deleted capture is back on the tablet that
deleted it. All calendars are right, and the backup lacks nothing.

Right: an admin write "loses to what the tablet has written offline since", as it does after a
restore with `--lost-store`.
"""

import os

from bucket import node_on, staged, vectors


def main(rig, _):
    live, new, photos = (
        rig.dir / "live",
        rig.dir / "live-2",
        dict(zip("xy", vectors(2, seed=1), strict=False)),
    )
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)

    def add(key, note):
        tablet.call(
            "POST", "/v1/add", {"records": [{"key": key, "vector": photos[key], "payload": note}]}
        )

    add("x", "old"), add("y", "old"), tablet.sync()
    rig.cli("backup", "--store", live, new)
    tablet.call("POST", "/v1/delete", {"ids": ["t/x", "t/y"]})
    add("x", "corrected")

    node.kill()
    rig.cli(
        "restore",
        "--store",
        new,
        *(["--lost-store", live] if os.environ.get("CONTROL") else ["--accept-loss"]),
    )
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
    return found != {"t/x": "corrected"}


staged(main)
