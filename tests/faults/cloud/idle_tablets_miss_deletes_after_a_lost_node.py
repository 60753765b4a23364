"""Ten idle tablets sync by themselves, and have both nodes' URLs. One node is lost without closing
its connections, as in a power cut. The other takes over within seconds and confirms a delete in
each region. The tablets whose polls the lost node held once found the deleted record for 55 s, as a
held poll's only sign of life was a zero byte every 50 s.

Right: the deletes reach the tablets within PATIENCE_S, which is three times the target for a stall.
CONTROL=1 loses no node.
"""

import os
import time

from bucket import staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))
PATIENCE_S = float(os.environ.get("PATIENCE_S", 15))
REGIONS = [f"r{at}" for at in range(10)]


def main(rig, _):
    nodes, base, tablets = [rig.node(), rig.node()], vectors(2), {}
    for region in REGIONS:
        nodes[0].upsert(region, ["gone", "kept"], base)
        urls = ",".join(node.url for node in nodes)
        tablets[region] = rig.tablet(f"t-{region}", urls, region, flags=())
        tablets[region].sync()
    time.sleep(3)

    members = nodes[0].call("GET", "/v1/status")["nodes"]
    written = {member["url"]: member["regions"] for member in members}
    kept, lost = sorted(nodes, key=lambda node: written[node.url])
    assert written[lost.url] >= len(REGIONS) / 2
    if not CONTROL:
        lost.pause()
    for region in REGIONS:
        kept.change(region, delete=["gone"])
    began, waiting, late = time.monotonic(), REGIONS, 0
    while waiting and time.monotonic() < began + 120:
        time.sleep(0.2)
        waiting = [region for region in waiting if "gone" in tablets[region].ids(base[0])]
        if time.monotonic() > began + PATIENCE_S:
            late = max(late, len(waiting))
    print(
        f"{late} of {len(REGIONS)} tablets still found the record after {PATIENCE_S:.0f} s; "
        f"the last had the delete after {time.monotonic() - began:.1f} s"
    )
    return late > 0


staged(main)
