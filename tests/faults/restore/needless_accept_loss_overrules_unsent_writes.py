"""`restore --lost-store OLD --accept-loss` with a whole old store makes an offline tablet's writes
lose.

The restore lists no fault and carries everything over, but sets a time floor all the same. The back
office then reviews two old captures, and beats the correction and the delete that their tablet has
made offline.

Right: an admin write "loses to what the tablet has written offline since", as it does without the
flag.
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
        "--lost-store",
        live,
        *([] if os.environ.get("CONTROL") else ["--accept-loss"]),
    )
    node.args[node.args.index(str(live))] = str(new)
    node.start()
    node.change(
        "r", delete=["t/x"], upsert=[{"id": "t/y", "vector": photos["y"], "payload": "reviewed"}]
    )
    tablet.sync()
    found = {
        hit["id"]: hit["payload"] for hit in tablet.search(photos["x"])["hits"] if hit["id"] != "a"
    }
    print(f"the tablet finds {found}")
    return found != {"t/x": "corrected"}


staged(main)
