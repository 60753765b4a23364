"""Python's `Cloud` waits ten minutes for a frozen node, though its other URL answers at once.

A job has both nodes' URLs. The node that it last used freezes, as a paused or cut-off machine does.
The other takes over within seconds, and `cellsync search` with the same URLs moves to it after 6 s.
But `Cloud` has only its read timeout of 600 s, and never asks the silent node for its health. So
the manual's promotion job, or any other call, stands still. With `read_ahead`, Ctrl-C doesn't end
the job either, because leaving the loop waits for the thread that reads ahead.

Right: on default settings the job goes on at the other node, as the commands do within 120 s.
With CONTROL=1 the node is killed, so that its port refuses connections.
"""

import os
import signal
import subprocess
import sys
import time

from bucket import attempt, staged, vectors

LIMIT_S = 135
JOB = """
import signal
from cellsync.cloud import Cloud
signal.signal(signal.SIGINT, signal.default_int_handler)
cloud, cursor = Cloud(), None
for page in cloud.captures("r", after=cursor, read_ahead=True):
    cloud.promote("r", [capture.id for capture in page.captures], cursor=page.next)
    cursor = page.next
cloud.ack("r", cursor)
"""


def main(rig, _):
    first, second = rig.node(), rig.node()
    rig.load("r", vectors(100))
    rig.cli("region", "r", "--captures", "hold")
    tablet = rig.tablet("t", second.url)
    tablet.add(vectors(10, seed=1))
    tablet.sync()
    rig.env["CELLSYNC_URL"] = f"{first.url},{second.url}"
    first.kill() if os.environ.get("CONTROL") else first.pause()
    start = time.monotonic()
    job = subprocess.Popen([sys.executable, "-c", JOB], env=rig.env, stderr=subprocess.DEVNULL)
    try:
        assert attempt(rig, "search", "--region", "r", "--like", "1", limit_s=60)[0] == 0, (
            "no node answers"
        )
        command_s = time.monotonic() - start
        try:
            assert job.wait(LIMIT_S - command_s) == 0, "the job failed"
        except subprocess.TimeoutExpired:
            job.send_signal(signal.SIGINT)
            time.sleep(5)
            after = "it still ran 5 s after Ctrl-C" if job.poll() is None else "Ctrl-C ended it"
            print(
                f"the command answered in {command_s:.0f} s, but the job hung for over {LIMIT_S} "
                f"s, and {after}"
            )
            return 1
    finally:
        job.kill()
        job.wait()
    assert second.call("GET", "/v1/regions/r")["count"] == 110
    print(f"the job ended in {time.monotonic() - start:.0f} s")
    return None


staged(main)
