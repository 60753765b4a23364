"""Overloads two nodes with real tablets' backlogs on a narrow store, so that they wait for seats.

    python3 seats.py [TABLETS] [SECONDS]

Meanwhile tablets delete and correct captures, the office deletes records and writes tablets' ids,
and one node is killed. Then the store is widened, and all must drain. DOCTOR=1 falsifies what was
seen.
"""

import json
import os
import random
import re
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from bucket import Bucket, node_on, staged, vectors
from link import Link
from rig import Refused, status_of

COUNT, SECONDS = (int(it) for it in [*sys.argv[1:], *(110, 120)[len(sys.argv) - 1 :]])
BACKLOG, DIM, LIMIT_S = 1800, 384, 60  # the longest appointment
DOCTOR, dice = bool(os.environ.get("DOCTOR")), random.Random(1)


def metrics(node):
    try:
        return node.call("GET", "/metrics", timeout=5)
    except Refused:
        return ""


def main(rig, bucket):
    nodes = [node_on(rig, "s3://bucket/cloud") for _ in range(2)]
    office, urls, pool = nodes[0], ",".join(it.url for it in nodes), ThreadPoolExecutor(16)
    regions = [f"r{n}" for n in range(4)]
    for region in regions:
        office.upsert(region, [f"p{n}" for n in range(100)], vectors(100, DIM))
        office.call("PUT", f"/v1/regions/{region}", {"captures": "hold"})
    rows = [{"name": f"t{n}", "regions": [regions[n % 4]]} for n in range(COUNT)]
    tokens = office.call("POST", "/v1/devices", {"devices": rows})["tokens"]

    def add(it, key, seed):
        return it.call(
            "POST",
            "/v1/add",
            {"records": [{"key": key, "vector": vectors(1, DIM, seed)[0], "payload": {"v": seed}}]},
        )

    backlog = json.dumps(
        {"records": [{"vector": it} for it in vectors(BACKLOG, DIM, 9).tolist()]}
    ).encode()

    def prepare(n):
        tablet = rig.tablet_on(f"t{n}", urls, tokens[n], ["--manual-sync"])
        tablet.name, tablet.region = f"t{n}", regions[n % 4]
        add(tablet, "old", 1), add(tablet, "fixed", 1), tablet.sync(120)
        tablet.all = [f"t{n}/old", f"t{n}/fixed", *tablet.call("POST", "/v1/add", backlog)["ids"]]
        tablet.kill(), tablet.args.remove("--manual-sync")
        return tablet

    tablets = list(pool.map(prepare, range(COUNT)))
    narrow = Bucket()  # only for its pace: the store takes 1 MB of large objects a second
    narrow.bytes_per_s = 1_000_000
    bucket.hook = lambda call: narrow.pace(len(call.body)) if len(call.body) > 15_000 else None
    for tablet in tablets:
        tablet.links = [Link(node.port) for node in nodes]
        for link in tablet.links:
            link.bytes_per_s = 25_000
        tablet.args[tablet.args.index("--cloud") + 1] = ",".join(it.url for it in tablet.links)
    list(pool.map(lambda it: it.start(), tablets))
    began, waits, waiting, corrected = (
        time.monotonic(),
        {"up": [], "up, with no seat": [], "down": []},
        [],
        [],
    )

    def look(tablet, key):
        body = {"ids": [f"{tablet.name}/{key}"]}
        return office.call("POST", f"/v1/regions/{tablet.region}/captures/lookup", body)["ids"][0]

    def until(kind, is_done):
        start = time.monotonic()
        while time.monotonic() < start + 3 * LIMIT_S:
            try:
                if is_done():
                    break
            except Refused:
                pass
            time.sleep(0.3)
        waits[kind].append((round(time.monotonic() - start, 1), round(start - began)))

    def has(tablet, id):
        return status_of(lambda: tablet.call("GET", f"/v1/records/{id}")) != 404

    def delete_up(tablet):
        kind = "up, with no seat" if "429" in (tablet.status()["last_error"] or "") else "up"
        tablet.call("POST", "/v1/delete", {"ids": [f"{tablet.name}/old", f"{tablet.name}/fixed"]})
        add(tablet, "fixed", 2), tablet.all.append(f"{tablet.name}/fixed")
        until(kind, lambda: look(tablet, "old")["state"] == "deleted")
        if look(tablet, "fixed")["state"] == "deleted":  # so the correction waits for a seat
            corrected.append(tablet)

    def delete_down(tablet, id):
        office.delete(tablet.region, [id])
        until("down", lambda: not has(tablet, id))

    jobs, unused, refused = [], dice.sample(tablets, COUNT), set()
    for step in range(SECONDS // 2):
        time.sleep(2)
        text = "".join(metrics(it) for it in nodes)
        waiting.append(
            sum(int(float(it)) for it in re.findall(r"^cellsync_waiting_devices (\S+)", text, re.M))
        )
        if waiting[-1]:
            jobs += [
                pool.submit(delete_up, unused.pop()),
                pool.submit(delete_down, dice.choice(tablets), f"p{step}"),
            ]
        refused |= set(re.findall(r"^cellsync_requests_total\{(.*429.*)\}", text, re.M))
        if step == SECONDS // 3:
            nodes[1].restart()
    [it.result() for it in jobs]
    print("waiting:", waiting, "\n429s:", *refused, sep=" ")
    for kind, seen in waits.items():
        print(f"deletes {kind}, in s:", sorted(it for it, _ in seen))
    assert max(waiting), "no tablet had to wait"
    narrow.bytes_per_s = 0
    for link in (link for it in tablets for link in it.links):
        link.bytes_per_s = 0
    list(pool.map(lambda it: it.sync(400), tablets))

    fed = Counter()
    for region in regions:
        after = ""
        while (
            page := office.call(
                "GET", f"/v1/regions/{region}/captures?encoding=base64&limit=5000{after}"
            )
        )["captures"]:
            fed.update(it["id"] for it in page["captures"])
            after = "&after=" + page["next"]
    states = [
        (look(it, "fixed")["payload"], look(it, "old")["state"])
        for it in tablets
        if it not in unused
    ]
    if DOCTOR:
        fed["t0/old"] += 1
        refused.add('route="/sync/v1/regions/{region}/poll"'), states.append(({"v": 1}, "held"))
        waits["up"].append((99, 0)), waits["down"].append((99, 0))
    checks = {
        "only uploads are refused": [("/upload" in it) for it in refused if "/sync/" in it],
        "a tablet's delete needs no seat": [
            it < LIMIT_S for it, _ in waits["up"] + waits["up, with no seat"]
        ],
        "the office's delete reaches a busy tablet": [it < LIMIT_S for it, _ in waits["down"]],
        "a correction follows its delete": [it == ({"v": 2}, "deleted") for it in states],
        "each capture is fed once": [fed == Counter(id for it in tablets for id in it.all)],
    }
    for name, results in checks.items():
        print("held  " if all(results) else "BROKEN", name, len(results))
    print(
        f"{fed.total()} captures; at most {max(waiting)} tablets waited; "
        f"{len(corrected)} deletes overtook their corrections"
    )
    return not all(map(all, checks.values()))


staged(main)
