"""A technician corrects 300 captures offline: each is deleted and added again. A short sync sends
the deletes first.

The back office then rejects the old captures, which are all that the feed has shown it, by deleting
their ids. Its deletes take the time of the tablet's last delete. So they beat the corrections that
the cloud has never seen. These leave their tablet's search, and `promote` skips them. With no short
sync between, the very same steps keep every correction.

Right: an admin write "beats all that the cloud has logged, and loses to what the tablet has written
offline since".
"""

import os

from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    node, tablet = rig.pair(vectors(20, 384))
    rig.cli("region", "r", "--captures", "hold")

    def add(key, vector):
        return tablet.call("POST", "/v1/add", {"records": [{"key": key, "vector": vector}]})["ids"][
            0
        ]

    ids = [add(f"k{at}", vector) for at, vector in enumerate(vectors(300, 384, seed=1))]
    tablet.sync()
    for at, vector in enumerate(vectors(300, 384, seed=2)):
        tablet.call("POST", "/v1/delete", {"ids": [ids[at]]})
        add(f"k{at}", vector)
    if not os.environ.get("CONTROL"):
        status_of(lambda: tablet.call("POST", "/v1/sync", {"max_bytes": 30_000}))
    unseen = sorted(set(ids) - {id_ for id_, _ in node.feed("r")[300:]})
    assert len(unseen) > 200
    node.delete("r", unseen)
    status = tablet.sync()
    assert len(node.feed("r")) == 600
    found = len(set(unseen) & set(tablet.ids(vector, 1000)))
    asked = {"ids": unseen, "cursor": node.call("GET", "/v1/regions/r/captures?skip=10000")["next"]}
    promoted = len(node.call("POST", "/v1/regions/r/promote", asked)["promoted"])
    print(
        f"of {len(unseen)} corrections that came later, the tablet finds {found} and promote takes "
        f"{promoted}; overruled: {status['overruled_writes']}"
    )
    return min(found, promoted) < len(unseen)


staged(main)
