"""A region whose mode nobody has set shares its captures, and at the brief's rates its tablets
can't keep up.

This is a hundredth of the brief's region. Its 133 tablets make 6,660 captures a day, and the back
office deletes 12 records. One tablet is offline for three days, and then has its link for a shift
of eight hours. A hundredth of that shift at 200 kbps is 7.2 MB, which `max_bytes` stands for. The
tablet never catches up. It goes on returning deleted records, and more of them after each visit.

Right: on default settings, a whole shift on the link brings a tablet every earlier delete. A cloud
that refuses to enrol a tablet until its region's mode is chosen is right too. CONTROL=1 has the
region hold.
"""

import os

from bucket import attempt, staged, vectors
from rig import Node, status_of

RECORDS, CAPTURES_A_DAY, DELETES_A_DAY, SHIFT_BYTES, VISITS = 20_000, 6_660, 12, 7_200_000, 2


def main(rig, _):
    points = vectors(RECORDS + 4 * VISITS * CAPTURES_A_DAY, 384)
    Node.shares = False
    node = rig.node()
    rig.load("r", points[:RECORDS])
    if os.environ.get("CONTROL"):
        rig.cli("region", "r", "--captures", "hold")
    code, said = attempt(rig, "enroll", "probe", "--region", "r")
    if code and "captures" in said:
        print(f"the enrolment was refused: {said}")
        return 0
    tablet, others = rig.tablet("t", node.url), rig.tablet("others", node.url)
    tablet.sync()

    deleted, counts = [], []
    for day in range(4 * VISITS):
        captures = points[RECORDS + day * CAPTURES_A_DAY :][:CAPTURES_A_DAY]
        for part in range(3):
            others.add(captures[part::3], payload={"kind": "photo", "note": "n" * 40})
            others.sync()
            ids = [str(len(deleted) + n) for n in range(DELETES_A_DAY // 3)]
            node.delete("r", ids)
            deleted += ids
        if day % 4 == 3:
            shift = {"timeout_s": 100, "max_bytes": SHIFT_BYTES}
            status = status_of(lambda shift=shift: tablet.call("POST", "/v1/sync", shift))
            assert status in (200, 504), status
            counts.append(sum(id_ in tablet.ids(points[int(id_)]) for id_ in deleted))
    print(
        f"deleted records that the tablet returns after each shift: {counts}, of {len(deleted)} in "
        f"the end"
    )
    return any(counts)


staged(main)
