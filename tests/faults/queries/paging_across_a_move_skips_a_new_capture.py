"""Paging skips a tablet's new capture if a page showed another region's record of that id.

The tablet searches a and b. The first page has b's record `t/k`. The tablet then leaves b. Its own
capture `t/k` in a is searched all along, but no page has it.

Right: the pages give each record that lasts. With CONTROL=1 the tablet keeps b.
"""

import os

from bucket import staged, vectors


def main(rig, _):
    node, points = rig.node(), vectors(42, 32)
    node.upsert("a", [str(at) for at in range(40)], points[:40])
    node.upsert("b", ["t/k"], points[40:41])
    token = rig.cli("enroll", "t", "--region", "a", "--region", "b")
    tablet = rig.tablet_on("t", node.url, token, ["--manual-sync"])
    node.call("PUT", "/v1/regions/a", {"captures": "hold"})
    tablet.sync()
    tablet.add(points[41:], key="k")
    page, shown = tablet.search(points[40], 1), []
    if not os.environ.get("CONTROL"):
        node.call("PUT", "/v1/devices/t", {"regions": ["a"]})
    tablet.sync()
    while page["hits"]:
        shown += [(hit["region"], hit["id"]) for hit in page["hits"]]
        page = tablet.search(points[40], 10, after=page["next"])
    assert tablet.ids(points[41], 1) == ["t/k"]
    print(f"the pages have {len(shown)} of 42 records, and the capture: {('a', 't/k') in shown}")
    return ("a", "t/k") not in shown


staged(main)
