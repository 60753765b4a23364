"""Two nodes meet a shift change of four times the manual's size, behind the HAProxy that
docs/capacity.md gives. The balancer's check is a TLS handshake without HTTP/2, so it waits in the
node's queue of tablets' handshakes, and misses its 500 ms. The balancer marks the busy node down,
and closes its thousands of connections. Those tablets rush to the other node, which fails its check
in the same way. The nodes are dropped in turn, and at times both, for a minute or more. Each drop
also ends every held poll and download, which seats are meant to spare.

Right: "Load is no reason" to take a node away, and "the last node never stands aside"
(docs/capacity.md). The balancer drops a node twice at most. The script takes the balancer's
settings from the manual, and adds CHECK_FLAGS to its checks. CONTROL=1 has a fleet of the manual's
size. It needs haproxy, five cores and 20,000 open files.
"""

import os
import re
import ssl
import time
import urllib.request
from pathlib import Path

import rig as library
from bucket import staged
from load import CONTROL, CORES, Group, metric, on_cores, shift_change, stand_in, tls_node_on

CLIENTS, WATCH_S = 750 if CONTROL else int(os.environ.get("CLIENTS", 3000)), 45


def balancer(rig, nodes):
    manual = (Path(library.__file__).parents[3] / "docs/capacity.md").read_text()
    settings, port = re.search(r"```haproxy\n(.*?)```", manual, re.S)[1], library.reserve_port()
    settings = re.sub(r"(?m)^ *server .*\n", "", settings).replace("ca.pem", str(nodes[0].ca))
    settings = re.sub(r"bind \S+", f"bind 127.0.0.1:{port}", settings)
    settings = settings.replace("check-ssl", f"check-ssl {os.environ.get('CHECK_FLAGS', '')}")
    servers = "".join(f"    server n{node.port} 127.0.0.1:{node.port}\n" for node in nodes)
    (rig.dir / "haproxy.cfg").write_text(f"global\n    maxconn 9500\n{settings}{servers}")
    command = [*on_cores(CORES[1:3]), "haproxy", "-db", "-f", rig.dir / "haproxy.cfg"]
    return Group(rig, "haproxy", command), f"https://127.0.0.1:{port}"


def captures(node):
    request = urllib.request.Request(
        f"{node.url}/metrics", headers={"Authorization": f"Bearer {node.key}"}
    )
    trust = ssl.create_default_context(cafile=node.ca)
    page = urllib.request.urlopen(request, timeout=120, context=trust).read().decode()
    return metric(page, "captures_total")


def main(rig, _):
    assert len(CORES) >= 5, "it needs five cores"
    store = stand_in(rig, cores=CORES[1:3])
    nodes = [tls_node_on(rig, CORES[:1]) for _ in range(2)]
    proxy, url = balancer(rig, nodes)
    size = ["--clients", CLIENTS, "--regions", 4, "--vectors", 300, "--changes", 0]
    where = ["--ca", nodes[0].ca, "--stand-in", store.url, "--balancer", url]
    load = shift_change(rig, [node.url for node in nodes], *size, *where, cores=CORES[3:])
    time.sleep(WATCH_S)
    log = proxy.log.read_text()
    load.kill()
    drops = re.findall(r"is DOWN, reason: ([^,]*)", log)
    print(
        f"in {WATCH_S} s the balancer dropped a node {len(drops)} times {sorted(set(drops))}, and "
        f"had "
        f"none left {log.count('has no server')} times; {sum(map(captures, nodes)):.0f} captures "
        f"were logged"
    )
    return len(drops) > 2


staged(main)
