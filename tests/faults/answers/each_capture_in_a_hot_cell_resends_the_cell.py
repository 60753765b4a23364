"""Each further capture in a hot cell makes every tablet download that cell's other records again.

The region's records leave three dimensions at zero. A tablet shares 3,000 frames of one thing,
whose noise is in all dimensions. From then on each publish that adds a frame finds the codes of the
cell's ordinary records too coarse, encodes them again by themselves, and so gives them codes that
are just as coarse.

Right: "an insert costs a tablet about 437 bytes". Codes may be made finer once, so after five
single frames the next five cost under 10 KB each. With CONTROL=1 the frames leave those dimensions
at zero too.
"""

from bucket import staged
from dead_dimensions import frames, records

RECORDS, HOT, NOISE, PLACES = 20_000, 3_000, 0.003, 3


def main(rig, _):
    base = records(RECORDS)
    node, reader = rig.pair(base)
    camera = rig.tablet("camera", node.url)

    def cost(vector, count):
        camera.add(frames(vector, count, NOISE))
        camera.sync()
        before = reader.status()["received_bytes"]
        return reader.sync()["received_bytes"] - before

    means = []
    for vector in base[:PLACES]:
        cost(vector, HOT)
        costs = [cost(vector, 1) for _ in range(10)]
        means.append(sum(costs[5:]) // 5)
    print(f"in {PLACES} hot cells, one more capture costs every other tablet {means} bytes")
    return max(means) > 10_000


staged(main)
