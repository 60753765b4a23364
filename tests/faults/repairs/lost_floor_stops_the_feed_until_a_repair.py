"""A log loses its newest floor. The store has a copy of that, but only `verify --repair-from` reads
it, so the region's feed gets 500 until the operator runs that. Needs faketime.

Right: the feed has its captures, with no repair. CONTROL=1 loses nothing.
"""

from bucket import node_on, staged, vectors
from floors import floors, use_own_clock
from rig import Refused
from steps import CONTROL


def main(rig, _):
    store, pass_half_a_day = rig.dir / "live", use_own_clock(rig)
    node = node_on(rig, store, "--retention-days", "7")
    for at in range(3):
        node.upsert("r", [f"a{at}"], vectors(1, seed=at))
    while not floors(store):
        pass_half_a_day()
    tablet = rig.tablet("t", node.url)
    ids = tablet.add(vectors(3))
    tablet.sync(), node.kill()
    if not CONTROL:
        floors(store)[-1].unlink()
    node.start()
    try:
        return [id_ for id_, _ in node.feed("r")] != ids
    except Refused as refusal:
        print(f"the feed gets {refusal}")
        return True


staged(main)
