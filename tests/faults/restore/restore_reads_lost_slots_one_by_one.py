"""`restore --lost-store` waits for the bucket once or twice more for each upsert since the backup.

To find repeats, it reads each such slot again, one at a time. With 30 ms a call, 600 upserts take
72 s, against 36 s before and 22 s with 0.3.0. The cloud is down meanwhile.

Right: a restore reads slots in parallel. The verdict counts the reads of a slot that no other read
of a slot overlaps. CONTROL=1 logs deletes in place of the upserts.
"""

import os
import time

from bucket import node_on, staged, vectors

WRITES = 200


def main(rig, bucket):
    live, copy, spans = "s3://b/live", "s3://b/copy", []
    node, ids = node_on(rig, live), [f"x{number}" for number in range(WRITES)]
    node.upsert("r", ids, vectors(WRITES))
    rig.cli("backup", "--store", live, copy)
    for id_ in ids:
        if os.environ.get("CONTROL"):
            node.delete("r", [id_])
        else:
            node.upsert("r", [id_], vectors(1))
    node.kill()

    def delay(call):
        if call.method == "GET" and call.name.startswith("b/copy/regions/r/slots/"):
            began = time.monotonic()
            time.sleep(0.05)
            spans.append((began, time.monotonic()))

    bucket.hook = delay
    rig.cli("restore", "--store", copy, "--lost-store", live)
    alone = sum(sum(a < end and began < b for a, b in spans) == 1 for began, end in spans)
    print(f"for {WRITES} writes, {alone} of {len(spans)} reads of a slot ran alone")
    return alone > WRITES / 2


staged(main)
