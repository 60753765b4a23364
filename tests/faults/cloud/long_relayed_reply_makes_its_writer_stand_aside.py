"""Two healthy nodes have a link between them that carries 1 MB/s, as a full one may. The back
office reads one page of records through the node that doesn't write the region. The writer has the
answer ready at once, and from then on tells pings that it doesn't have the request. The other node
is still receiving the 8 MB, and after 4.5 s takes that for a request that never arrived. It calls
the writer stuck, and the writer stands aside: it gives up all its regions, and answers 503 at
/healthz. On a busy node a tablet's relayed download does the same with no slow link, as each 16 KB
of a reply waits for several turns of its tasks.

Right: a node stands aside only if it "answers pings but not requests", and "Load is no reason"
(docs/capacity.md). The page is read, and both nodes stay healthy. CONTROL=1 reads a short page.
"""

import threading
import time

from bucket import staged, vectors
from link import Link
from load import CONTROL, metric
from rig import Node, status_of

RECORDS, LINK_BYTES_PER_S = 2000, 1_000_000


def node_behind_link(rig):
    name = f"node{len(rig.servers)}"
    args = ["cloud", "--store", rig.dir / "store", "--cache", rig.dir / name]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / f"{name}.log")
    node.link = Link(node.port)
    node.args += ["--advertise", node.link.url]
    rig.servers.append(node)
    node.start()
    return node


def main(rig, _):
    nodes = [node_behind_link(rig), node_behind_link(rig)]
    time.sleep(3)
    payload = {"note": "x" * 4000}
    records = [
        {"id": str(at), "vector": it, "payload": payload} for at, it in enumerate(vectors(RECORDS))
    ]
    nodes[0].change("r", upsert=records)
    written = {node["url"]: node["regions"] for node in nodes[0].call("GET", "/v1/status")["nodes"]}
    other, writer = sorted(nodes, key=lambda node: written[node.link.url])
    assert written[writer.link.url] == 1
    writer.call("POST", "/v1/regions/r/list", {"limit": 1})
    writer.link.bytes_per_s = LINK_BYTES_PER_S

    asked = {"limit": 10 if CONTROL else RECORDS}
    reading = threading.Thread(target=other.call, args=("POST", "/v1/regions/r/list", asked))
    reading.start()
    aside_s = 0
    for _ in range(40):
        time.sleep(0.5)
        aside_s += 0.5 * (status_of(lambda: writer.call("GET", "/healthz")) == 503)
    reading.join()
    failovers = metric(other.call("GET", "/metrics"), "failovers_total")
    print(
        f"the writer was given up {failovers:.0f} times, and answered 503 at /healthz for "
        f"{aside_s} s"
    )
    return failovers > 0 or aside_s > 0


staged(main)
