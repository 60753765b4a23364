"""Two ways remain to get both `north` and `North` in a collection that shares. Two enrolments that
run at once are both accepted, since the names are compared before the commit. And a name that was
once deleted is never compared with tablets' names. The office then holds `north`, and the capture
of the tablet in `North` is shared unreviewed.

Right: one of the two spellings is refused. CONTROL=1 enrols in turn, and deletes no region.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from bucket import staged, vectors
from rig import Refused

CONTROL = bool(os.environ.get("CONTROL"))


def enrol(node, name, region):
    try:
        body = {"devices": [{"name": name, "regions": [region]}]}
        return node.call("POST", "/v1/devices", body)["tokens"][0]
    except Refused as refusal:
        assert refusal.status == 409, refusal
        return None


def is_shared(rig, node, region, token):
    """Whether `region` can be held, and its twin's tablet then shares a capture."""
    try:
        node.call("PUT", f"/v1/regions/{region}", {"captures": "hold"})
    except Refused as refusal:
        assert refusal.status == 409, refusal
        return False
    if not token:
        return False
    tablet = rig.tablet_on(region, node.url, token, ["--manual-sync"])
    tablet.add(vectors(1)), tablet.sync(60)
    return node.call("POST", f"/v1/regions/{region.title()}/count", {})["count"] > 0


def main(rig, _):
    one, other = rig.node(), rig.node()
    one.upsert("r", ["a"], vectors(1))
    raced = False
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        for n in range(5):
            names, regions = (f"a{n}", f"b{n}"), (f"north{n}", f"North{n}")
            _, token = pool.map(enrol, (one, other), names, regions)
            raced = raced or is_shared(rig, one, regions[0], token)
    if not CONTROL:
        one.upsert("west", ["a"], vectors(1)), one.call("DELETE", "/v1/regions/west")
    revived = is_shared(rig, one, "west", enrol(one, "w", "West"))
    print(f"a capture is shared after two enrolments at once: {raced}; after a deletion: {revived}")
    return raced or revived


staged(main)
