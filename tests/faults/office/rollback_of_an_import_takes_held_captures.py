"""A region holds captures. By mistake the feed's export is imported into it, and the operator rolls
that back.

The cloud then holds the captures as live again, and `promote` takes them. But their own tablet
never finds them again, though it was offline from before the import until after the rollback. No
promotion is involved.

Right: a rollback undoes the back office's writes and keeps tablets' captures, so the tablet
searches them as before.
"""

import os

from bucket import staged, vectors


def main(rig, _):
    node, tablet = rig.pair(vectors(50))
    rig.cli("region", "r", "--captures", "hold")
    photos = vectors(100, seed=1)
    ids = tablet.add(photos)
    good = tablet.sync()["versions"]["r"]
    node.upsert("r", ["mistake"], vectors(1, seed=2))
    if not os.environ.get("CONTROL"):
        rig.cli("export", "--region", "r", "--captures", rig.dir / "feed.jsonl")
        rig.cli(
            "import", "--region", "r", "--overwrite", "--share-captures", rig.dir / "feed.jsonl"
        )
    rig.cli("rollback", "--region", "r", good)
    status = tablet.sync()
    found = len(set(ids) & set(tablet.ids(photos[0], 1000)))
    live = len(node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"])
    print(
        f"the tablet finds {found} of its 100 captures (complete: {status['complete']}); the cloud "
        f"holds {live} as live"
    )
    return found != 100


staged(main)
