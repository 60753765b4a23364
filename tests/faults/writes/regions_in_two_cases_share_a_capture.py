"""A fleet is enrolled before its first import, and one crew's region is typed `North` for `north`.
The operator then makes `north`, and sets it to hold.

Both enrolments succeed. The crew's first capture makes a second region, which shares, so the
capture reaches the crew's other tablet unreviewed, and the feed of `north` lacks it.

Right: a step is refused for its spelling, or the capture is held. With CONTROL=1 `north` is made
first.
"""

from boots import add, found
from bucket import staged, vectors
from rig import Refused
from steps import CONTROL


def main(rig, _):
    node = rig.node()
    rig.cli("collection", "--dim", 32)

    def make_north():
        node.upsert("north", ["a"], vectors(1)), rig.cli("region", "north", "--captures", "hold")

    try:
        CONTROL and make_north()
        rig.cli("enroll", "s", "--region", "north")
        tablet, other = (rig.tablet(name, node.url, "North") for name in "tu")
        CONTROL or make_north()
    except (RuntimeError, Refused) as refusal:
        assert "north" in str(refusal).lower(), refusal
        return print(f"refused: {refusal}")
    add(tablet, "k", "unreviewed"), tablet.sync(60), other.sync(60)
    print(
        f"the feed of north has {len(node.feed('north'))} captures, and another tablet finds "
        f"{found(other)}"
    )
    return bool(found(other))


staged(main)
