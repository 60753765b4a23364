"""After one of three nodes has stood aside and come back, another whose writes hang keeps its
regions for a minute.

Only one node is ever sick at a time. The writes go to a sound node, which passes them to the sick
one.

Right: a node that gets no work done stands aside within seconds, if no other is away.
"""

import os
import threading
import time

from bucket import node_on, staged, vectors
from rig import Refused, status_of


def is_aside(node):
    try:
        node.call("GET", "/healthz", timeout=5)
    except Refused as refusal:
        return "stands aside" in str(refusal)
    return False


def time_until(holds, limit_s):
    began = time.monotonic()
    while not holds() and time.monotonic() < began + limit_s:
        time.sleep(0.3)
    return time.monotonic() - began


def main(rig, bucket):
    nodes, sick, waits = [], set(), []
    for name in ("first", "second", "sound"):
        rig.env["AWS_ACCESS_KEY_ID"] = name
        nodes.append(node_on(rig, "s3://b/p"))
    first, second, sound = nodes
    time.sleep(3)

    def hang(call):
        while call.method == "PUT" and any(
            f"={name}/" in call.headers["Authorization"] for name in list(sick)
        ):
            time.sleep(0.1)

    def write(region):
        while True:
            began = time.monotonic()
            status_of(lambda: sound.upsert(region, ["a"], vectors(1)))
            waits.append(time.monotonic() - began)
            time.sleep(1)

    bucket.hook = hang
    for at in range(16):
        sound.upsert(f"r{at}", ["a"], vectors(1))
        threading.Thread(target=write, args=(f"r{at}",), daemon=True).start()
    if not os.environ.get("CONTROL"):
        sick.add("first")
        assert time_until(lambda: is_aside(first), 30) < 30
        sick.clear()
        assert time_until(lambda: not is_aside(first), 30) < 30
    time.sleep(3)
    waits.clear()
    sick.add("second")
    took = time_until(lambda: is_aside(second), int(os.environ.get("LIMIT_S", 25)))
    health = status_of(lambda: second.call("GET", "/healthz"))
    time.sleep(2)
    late = [round(wait) for wait in waits if wait > 5]
    print(
        f"after {took:.0f} s: aside {is_aside(second)}, /healthz {health}; seconds of late writes: "
        f"{late}"
    )
    return took > 20


staged(main)
