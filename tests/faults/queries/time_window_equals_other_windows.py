"""Right: a filter for the outage window `2025-03-15 08:00-12:00` finds only that one, as in 0.4.0.

The window's end is read as an offset from UTC. So it equals `09:00-11:00` and `07:00-13:00`, and
`$not` hides those. No tool in docs/filters.md writes an offset after a space and no seconds.

With CONTROL=1 the windows are written with ` to `.
"""

import os

from bucket import staged, vectors


def main(rig, _):
    node, to = rig.node(), " to " if os.environ.get("CONTROL") else "-"
    windows = [f"2025-03-15 {start:02}:00{to}{20 - start}:00" for start in (8, 9, 7)]
    records = [
        {"id": window, "vector": vector, "payload": {"outage": window}}
        for window, vector in zip(windows, vectors(3), strict=True)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    found = tablet.ids(vectors(1)[0], filter={"outage": windows[0]})
    print(f"a filter for {windows[0]!r} finds {found}")
    return found != windows[:1]


staged(main)
