"""Behind nginx, set up as the manual says, a tablet's backlog freezes for 20 seconds at a time.

Tablets with a day's captures each sync on a fast link. The bucket takes 100 ms for a write, and
nothing fails. Once nginx has passed on the head of a reply, it sends the rest of the request's body
only while no write to the node blocks. The node stops reading at three unanswered uploads, and the
tablet has far more in flight, so a write does block, and nginx never sends another byte. Heartbeats
go on, so the tablet waits out 20 s, calls the cloud late, and begins a new stream.

Loopback's usual packets of 64 KB give sockets such large buffers that this is hidden. So the script
runs in a network namespace of its own, whose packets have Ethernet's 1,500 bytes. It needs root.

Right: with the manual's settings for nginx, no tablet goes 15 s without a confirmation.
With CONTROL=1 the tablets reach the node with no proxy.
"""

import itertools
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bucket import node_on, staged, vectors
from rig import reserve_port

import cellsync

TABLETS, CAPTURES, WRITE_S, FROZEN_S = 6, 5000, 0.1, 15


def start_nginx(rig, node):
    """With the manual's first block of settings."""
    settings = re.search(r"```nginx\n(.*?)```", Path("docs/links.md").read_text(), re.S)[1]
    folders = "".join(
        f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    port = reserve_port()
    (rig.dir / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http "
        f"{{ {folders} access_log off;"
        f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {node.url}; {settings} }} }} "
        f"}}"
    )
    return subprocess.Popen(
        ["nginx", "-p", rig.dir, "-e", "stderr", "-c", "nginx.conf"]
    ), f"http://127.0.0.1:{port}"


def drain(device):
    """The longest time with no confirmation, and the whole time."""
    times, pending = [time.monotonic()], [CAPTURES]

    def note(progress):
        if progress.pending < pending[0]:
            pending[0] = progress.pending
            times.append(time.monotonic())

    with device:
        try:
            device.sync(120, progress=note)
        except cellsync.SyncTimeoutError:
            times.append(time.monotonic())
    return round(max(b - a for a, b in itertools.pairwise(times)), 1), round(
        times[-1] - times[0], 1
    )


def main(rig, bucket):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    node = node_on(rig, "s3://bucket/live")
    rig.load("r", vectors(100, 384))
    rig.cli("region", "r", "--captures", "hold")
    nginx, url = start_nginx(rig, node)
    try:
        url, devices = node.url if os.environ.get("CONTROL") else url, []
        for number in range(TABLETS):
            token = rig.cli("enroll", f"t{number}", "--region", "r")
            devices.append(
                cellsync.Device.open(
                    rig.dir / f"t{number}", cloud=url, token=token, auto_sync=False
                )
            )
            devices[-1].sync(30)
            devices[-1].add(vectors(CAPTURES, 384, number + 1))
        bucket.hook = lambda call: time.sleep(WRITE_S) if call.method == "PUT" else None
        with ThreadPoolExecutor(TABLETS) as pool:
            silences, totals = zip(*pool.map(drain, devices), strict=False)
    finally:
        nginx.kill()
        nginx.wait()
    frozen = sum(silence >= FROZEN_S for silence in silences)
    print(
        f"{frozen} of {TABLETS} tablets froze. Longest times with no confirmation: {silences} s; "
        f"drained in {totals} s"
    )
    return frozen > 0


if "--inside" in sys.argv:
    staged(main)
if subprocess.run(["unshare", "-n", "true"]).returncode:
    print("set-up failed: no network namespace")
    sys.exit(2)
os.execvp("unshare", ["unshare", "-n", sys.executable, __file__, "--inside"])
