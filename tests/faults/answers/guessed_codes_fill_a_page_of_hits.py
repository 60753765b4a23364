"""A technician searches for "630A breaker trips under load", with the vector of the record that has
just that note, apart from the rating. The region has the assets EQ-6300 to EQ-6309, which are
unrelated.

`630A` is taken for a typo of their numbers. Four of them come first, so an app that shows the best
three or four hits doesn't show the record at all.

Right: the record with the query's own vector and words is among the first four. CONTROL=1 leaves
out `630A`.
"""

from bucket import staged, vectors
from steps import CONTROL


def main(rig, _):
    node, points = rig.node(), vectors(2000)
    records = [
        {
            "id": f"EQ-{5000 + n}",
            "vector": it,
            "payload": {"asset": f"EQ-{5000 + n}", "note": "painted"},
        }
        for n, it in enumerate(points)
    ]
    records[0]["payload"]["note"] = "breaker trips under load"
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync(60)
    hits = tablet.ids(points[0], 4, text="630A " * (not CONTROL) + "breaker trips under load")
    print(f"the right record is EQ-5000, and the first four hits are {hits}")
    return "EQ-5000" not in hits


staged(main)
