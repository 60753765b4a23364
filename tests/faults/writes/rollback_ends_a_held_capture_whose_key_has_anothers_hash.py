"""The office deletes an id whose key has the same 64-bit hash as a held capture's. It then promotes
that capture, and rolls the promotion back. The rollback's receipts don't tell the two ids apart, so
the capture leaves its tablet's search. Such a pair of keys has to be sought out.

Right: the tablet finds its capture again. CONTROL=1 deletes an id with another hash.
"""

from bucket import staged, vectors
from numbered import add, cloud_with, searched
from steps import CONTROL

KEY, TWIN = "k-agcaofiakccijnpk", "k-other" if CONTROL else "k-olfjacmjmnmkepdh"


def main(rig, _):
    node = cloud_with(rig, "hold")
    tablet = rig.tablet("t", node.url, "a")
    add(tablet, KEY, 1), tablet.sync()
    node.delete("a", [f"t/{TWIN}"]), tablet.sync()
    assert searched(tablet) == {KEY: 1}
    version = node.change("a", upsert=[{"id": "x", "vector": vectors(1)[0]}])
    node.call("POST", "/v1/regions/a/promote", {"ids": [f"t/{KEY}"]}), tablet.sync()
    node.call("POST", "/v1/regions/a/rollback", {"version": version}), tablet.sync()
    print("the tablet finds", found := searched(tablet))
    return found != {KEY: 1}


staged(main)
