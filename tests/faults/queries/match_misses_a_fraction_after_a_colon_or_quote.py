"""`match ".95"` no longer finds `PF:.95`, nor `.75 mm` the list `.5/.75 mm`, though both have that
text.

A query that starts with a point is read as `0.95`. A payload's point is read so only after a space,
a sign or a bracket, and after a colon, quote, slash, comma or Chinese character it gives `95`.

Right: each note is found by the fraction as it is written there. With CONTROL=1 a space comes
before it.
"""

import os

from bucket import staged, vectors

GAP = " " if os.environ.get("CONTROL") else ""
CASES = [("PF:", ".95"), ("shims .5/", ".75 mm"), ('marked "', ".25 in"), ("间隙", ".4mm")]


def main(rig, _):
    _, tablet = rig.pair(vectors(10))
    missed = []
    for lead, fraction in CASES:
        [id_] = tablet.add(vectors(1), payload={"note": lead + GAP + fraction})
        page = tablet.call("POST", "/v1/list", {"filter": {"note": {"match": fraction}}})
        if id_ not in [record["id"] for record in page["records"]]:
            missed.append(lead + GAP + fraction)
    print(f"missed: {missed}")
    return bool(missed)


staged(main)
