"""The back office exports the feed of a region that holds, and imports that file later, without
`--overwrite`.

Meanwhile the tablet has corrected its capture, and the cloud has confirmed that. `--dry-run` says
that nothing would change, and the import succeeds. It ends the correction: the tablet finds the old
content again, and `promote` skips the new.

Right: without `--overwrite`, an import ends no live capture. It is refused over a taken id, as in a
region that shares.
"""

import os

from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    _, tablet = rig.pair(vectors(10))
    rig.cli("region", "r", "--captures", "share" if os.environ.get("CONTROL") else "hold")
    photo = vectors(1, seed=1)[0]

    def capture(note):
        tablet.call(
            "POST",
            "/v1/add",
            {"records": [{"key": "k", "vector": photo, "payload": {"note": note}}]},
        )
        tablet.sync()

    capture("sound")
    rig.cli("export", "--region", "r", "--captures", rig.dir / "feed.jsonl")
    tablet.call("POST", "/v1/delete", {"ids": ["t/k"]})
    capture("cracked")
    _, preview = attempt(
        rig, "import", "--region", "r", "--dry-run", "feed.jsonl", "--share-captures"
    )
    code, _ = attempt(rig, "import", "--region", "r", "feed.jsonl", "--share-captures")
    tablet.sync()
    note = tablet.search(photo, 1)["hits"][0]["payload"]["note"]
    print(
        f"the dry run says {last_line(preview)!r}; the import exits {code}; the tablet then finds "
        f"{note!r}"
    )
    return note != "cracked"


staged(main)
