"""Paging skips a record that is there throughout, if the tablet leaves a region between pages.

`t/photo` is the tablet's capture in north, and a different record in archive. The first page shows
north's. The tablet is then reassigned to archive alone. The cursor takes archive's record for the
capture that has moved, so no page shows it.

Right: every record that exists throughout is on some page. With CONTROL=1 the tablet isn't moved.
"""

import os

from bucket import staged, vectors


def main(rig, _):
    node = rig.node()
    node.upsert("archive", ["manual"], vectors(1))
    token = rig.cli("enroll", "t", "--region", "north", "--region", "archive")
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    photo = vectors(1, seed=1)
    tablet.add(photo, key="photo", payload="today's")
    tablet.sync()
    node.change("archive", upsert=[{"id": "t/photo", "vector": -photo[0], "payload": "an old one"}])
    tablet.sync()

    first = tablet.search(photo[0], 1)
    if not os.environ.get("CONTROL"):
        rig.cli("reassign", "t", "--region", "archive")
    tablet.sync()
    rest = tablet.search(photo[0], 10, after=first["next"])
    assert "t/photo" in tablet.ids(photo[0], region="archive")
    shown = [(hit["region"], hit["id"]) for hit in first["hits"] + rest["hits"]]
    print(f"the pages have shown {shown}")
    return ("archive", "t/photo") not in shown


staged(main)
