"""One slow read of the store makes two idle nodes write megabytes of trials a second, for good.

Three nodes share a bucket. A region of 1,000 records is exported once, and the bucket stalls for 5
s during that export's read of 1.5 MB. Nothing fails, and the export ends well. From then on the
bucket is quick, and nobody asks the cloud anything. Yet the node that made the read, and another
that it asks to be its witness, each go on writing and deleting an object as long as that read,
twice a second. A trial only writes, and only a read as long as the slow one ends the node's
"trouble".

Right: soon after the stall is over, an idle cloud writes no more than its heartbeats.
"""

import os
import re
import time

from bucket import node_on, staged, vectors

STALL_S, REST_S, WATCH_S = 5, 45, 15


def main(rig, bucket):
    node_on(rig, "s3://b/p")
    rig.load("r", vectors(1000, 384))
    for _ in range(2):
        node_on(rig, "s3://b/p")
    time.sleep(3)
    stall, written = {}, []

    def hook(call):
        span = re.match(r"bytes=(\d+)-(\d+)", call.headers.get("Range", ""))
        if span and int(span[2]) - int(span[1]) > 1 << 17:
            stall.setdefault(
                "until", time.monotonic() + (0 if os.environ.get("CONTROL") else STALL_S)
            )
        time.sleep(max(0, stall.get("until", 0) - time.monotonic()))
        if call.method == "PUT":
            written.append((call.name, len(call.body)))

    bucket.hook = hook
    rig.cli("export", "--region", "r", rig.dir / "out.jsonl")
    assert stall, "the export made no long read"
    time.sleep(REST_S)
    written.clear()
    time.sleep(WATCH_S)
    rate = sum(size for _, size in written) / WATCH_S
    trials = sum("/probes/" in name for name, _ in written)
    print(
        f"{REST_S} s after the stall, the idle cloud writes {rate / 1e6:.3f} MB/s "
        f"({rate * 86400 / 1e9:.1f} GB a day): {trials} trials in {WATCH_S} s"
    )
    return rate > 50_000


staged(main)
