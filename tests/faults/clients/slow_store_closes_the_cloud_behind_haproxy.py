"""Behind HAProxy, set up as the manual says, a slow bucket takes the whole cloud away.

The bucket takes 600 ms for each call, and fails none. `/healthz` asks the bucket at each call, and
the manual's HAProxy gives a check 500 ms. So both nodes are marked down within two seconds, all
their connections are closed, and none is let in for as long as the bucket is slow. No tablet
uploads or gets a delete. A tablet that has the nodes' own URLs drains at the same time.

Right: a slow store delays a sync, but tablets go on draining. The script reads the settings from
docs/capacity.md, so the manual may change, or the node's answer.
With CONTROL=1 the bucket takes 150 ms.
"""

import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from bucket import staged, tls_node, vectors
from rig import reserve_port

import cellsync

CALL_S = 0.15 if os.environ.get("CONTROL") else 0.6
CAPTURES, LIMIT_S = 500, 60


def start_haproxy(rig, nodes):
    port = reserve_port()
    manual = re.search(r"```haproxy\n(.*?)```", Path("docs/capacity.md").read_text(), re.S)[1]
    lines = [line for line in manual.splitlines() if not re.match(r"\s*(bind|server) ", line)]
    lines += [
        f"    bind 127.0.0.1:{port}",
        *(f"    server n{node.port} 127.0.0.1:{node.port}" for node in nodes),
    ]
    (rig.dir / "haproxy.cfg").write_text(
        "\n".join(lines).replace("ca.pem", str(nodes[0].ca)) + "\n"
    )
    log = (rig.dir / "haproxy.log").open("w")
    return subprocess.Popen(
        ["haproxy", "-f", rig.dir / "haproxy.cfg"], stderr=log
    ), f"https://127.0.0.1:{port}"


def drain(device):
    start = time.monotonic()
    with device:
        with suppress(cellsync.SyncTimeoutError):
            device.sync(LIMIT_S)
        return CAPTURES - device.status().pending, round(time.monotonic() - start)


def main(rig, bucket):
    nodes = [tls_node(rig, "s3://bucket/live") for _ in range(2)]
    rig.env |= {"CELLSYNC_URL": nodes[0].url, "CELLSYNC_CA": str(nodes[0].ca)}
    rig.load("r", vectors(100))
    rig.cli("region", "r", "--captures", "hold")
    haproxy, url = start_haproxy(rig, nodes)
    try:
        devices = []
        for name, urls in {"balanced": url, "direct": [node.url for node in nodes]}.items():
            token = rig.cli("enroll", name, "--region", "r")
            devices.append(
                cellsync.Device.open(
                    rig.dir / name, cloud=urls, token=token, ca=nodes[0].ca, auto_sync=False
                )
            )
            devices[-1].sync(30)
            devices[-1].add(vectors(CAPTURES, seed=1))
        bucket.hook = lambda call: time.sleep(CALL_S)
        time.sleep(5)
        with ThreadPoolExecutor(2) as pool:
            (balanced, balanced_s), (direct, direct_s) = pool.map(drain, devices)
    finally:
        haproxy.kill()
        haproxy.wait()
    assert direct == CAPTURES, "the cloud itself took no uploads"
    downs = (rig.dir / "haproxy.log").read_text().count("is DOWN")
    print(
        f"behind HAProxy {balanced} of {CAPTURES} captures were confirmed in {balanced_s} s, and "
        f"nodes were "
        f"marked down {downs} times; with the nodes' URLs all were, in {direct_s} s"
    )
    return balanced == 0


staged(main)
