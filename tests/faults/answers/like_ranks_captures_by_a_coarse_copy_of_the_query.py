"""A search by `like` gets a recall of about 0.9, where one by the same record's vector gets 1.0.

The region has one reference photo of each asset, and the tablet holds a burst of captures of it, at
a cosine of 0.9998. `like` takes the reference's code for the query. That code is only fine enough
for the region, in which the reference has no near neighbour, so it ranks the burst wrongly.

Right: recall@10 is at least 0.95 "for each kind of query alone". CONTROL=1 sends the reference's
own vector in place of `like`, and drops the reference from the hits.
"""

import numpy as np
from bucket import staged
from exact import CONTROL, cloud, load, synced
from rig import unit

DIM, OTHERS, ASSETS, FRAMES, NOISE = 384, 3000, 100, 60, 0.014


def main(rig, _):
    random = np.random.default_rng(0)
    topics = unit(random.standard_normal((30, DIM)))[random.integers(30, size=ASSETS + OTHERS)]
    region = unit(topics + unit(random.standard_normal(topics.shape)))
    noise = NOISE * unit(random.standard_normal((ASSETS, 1 + FRAMES, DIM)))
    shots = unit(region[:ASSETS, None] + noise)
    region[:ASSETS], captures = shots[:, 0], shots[:, 1:].reshape(-1, DIM)
    node = cloud(rig, DIM, "cosine")
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    load(rig, region, [{}] * len(region))
    tablet = synced(rig, node)
    ids = [str(row) for row in range(len(region))] + tablet.add(captures)
    tablet.sync()
    tablet.settle()
    everything = np.float64(np.concatenate([region, captures]))
    everything /= np.linalg.norm(everything, axis=1, keepdims=True)
    row_of, found = {it: at for at, it in enumerate(ids)}, []
    for asset in range(ASSETS):
        cosines = everything @ everything[asset]
        cosines[asset] = -1
        if CONTROL:
            hits = [it for it in tablet.ids(region[asset], 11) if it != str(asset)][:10]
        else:
            answer = tablet.call("POST", "/v1/search", {"like": {"id": str(asset)}})
            hits = [hit["id"] for hit in answer["hits"]]
        is_hit = cosines >= np.sort(cosines)[-10] - np.finfo(np.float32).eps
        found.append(is_hit[[row_of[it] for it in hits]].sum() / 10)
    print(f"recall is {np.mean(found):.3f}")
    return np.mean(found) < 0.95


staged(main)
