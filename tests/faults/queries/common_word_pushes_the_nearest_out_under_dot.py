"""Under dot, if vectors' lengths vary, one common word replaces most hits by unrelated records.

6,000 records are on 60 topics, and their lengths vary by about 30%. Half say "oil", none of them on
the query's topic. By the vector alone, the hits are on that topic. With the text "oil" beside it,
most are on others, and rank far down by their products. No record is a twin of the query.

Right: common words don't push the nearest out, and bring in no record that is far away.
With CONTROL=1 all vectors have one length.
"""

import os

import numpy as np
from bucket import staged
from rig import unit

COUNT, TOPICS, DIM = 6000, 60, 384
VARIATION = 0.0 if os.environ.get("CONTROL") else 0.3


def main(rig, _):
    random = np.random.default_rng(0)
    centres, topics = random.normal(size=(TOPICS, DIM)), np.arange(COUNT) % TOPICS
    base = unit(centres[topics] + 0.6 * random.normal(size=(COUNT, DIM)))
    base *= np.exp(VARIATION * random.normal(size=(COUNT, 1)))
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": DIM, "metric": "dot"})
    records = [
        {"id": str(row), "vector": base[row], "payload": "oil" if topic >= 30 else "dry"}
        for row, topic in enumerate(topics)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()

    ranks, cosines = [], []
    for topic in range(30):
        query = unit(centres[topic] + 0.6 * random.normal(size=DIM))
        assert all(topics[int(id_)] == topic for id_ in tablet.ids(query))
        products = base @ query
        for row in map(int, tablet.ids(query, text="oil")):
            if topics[row] != topic:
                ranks.append((products > products[row]).sum() + 1)
                cosines.append(unit(base[row]) @ query)
    print(f"{len(ranks)} of 300 hits are on other topics")
    if ranks:
        print(
            f"their median rank by the vector is {np.median(ranks):.0f}, and their cosine "
            f"{np.median(cosines):.2f}, where the query's topic has 0.74"
        )
    return len(ranks) > 15


staged(main)
