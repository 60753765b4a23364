"""One bit flips in a region's last slot just after its commit.

The next write fails, but leaves its slot behind the damage, where a new node can't read.

Right: a capture that is confirmed is in the feed after a restart.
"""

from bucket import staged, vectors
from rig import Refused, status_of


def main(rig, _):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    tablet = rig.tablet("t", node.url)
    tablet.add(vectors(1)), tablet.sync(30), tablet.add(vectors(3, seed=1))
    node.upsert("r", ["b"], vectors(1))
    last = max((rig.dir / "store/regions/r/slots").iterdir())
    data = bytearray(last.read_bytes())
    data[40] ^= 1
    last.write_bytes(data)
    write = status_of(lambda: node.upsert("r", ["c"], vectors(1)))
    status_of(lambda: tablet.sync(10))
    pending = tablet.status()["pending"]
    node.restart()
    try:
        feed = len(node.feed("r"))
    except Refused as refusal:
        feed = str(refusal)
    print(
        f"the next write got {write}, {pending} of 3 captures are pending, and the feed has: {feed}"
    )
    return pending == 0 and feed != 4


staged(main)
