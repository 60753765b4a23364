"""One blob that the bucket lists but doesn't find stops the repair of every later region's blobs.

Region a has such a blob, and a read has met it. Region b has lost a blob that can be made again.
Upkeep ends its round of repairs at a's error, so b's export fails for as long as a is not mended.

Right: a missing blob is made again, and only what needs the listed blob gets 503
(docs/publishing.md). With CONTROL=1 the bucket doesn't list a's blob either. It takes 50 s.
"""

import os
import shutil
import time

from bucket import attempt, error, last_line, node_on, staged, vectors


def main(rig, bucket):
    node, originals = node_on(rig, "s3://bucket/live"), {}
    for region in "ab":
        node.upsert(region, [f"old{at}" for at in range(400)], vectors(400, 64))
        node.call("GET", f"/v1/regions/{region}")
        rig.load(region, vectors(2000, 64, 1))
    rig.cli("retrain")
    node.kill()
    shutil.rmtree(rig.dir / "node0")
    for region in "ab":
        names = bucket.names(f"bucket/live/published/{region}/blobs/")
        value = vectors(400, 64)[7].tobytes()
        originals[region] = [name for name in names if value in bucket.objects[name]]
        assert originals[region]
    for name in originals["b"] + (originals["a"] if os.environ.get("CONTROL") else []):
        del bucket.objects[name]
    unfound = set(originals["a"])

    def hook(call):
        if call.method == "PUT":
            unfound.discard(call.name)
        return error(404, "NoSuchKey") if call.name in unfound else None

    bucket.hook = hook
    node.start()
    attempt(rig, "export", "--region", "a", "a.jsonl", limit_s=2)
    end = time.monotonic() + 30  # six rounds of upkeep
    while time.monotonic() < end:
        status, said = attempt(rig, "export", "--region", "b", "b.jsonl")
        print(f"the export of b exits {status}: {last_line(said)}")
        if status == 0:
            return 0
        time.sleep(3)
    print(last_line(node.log.read_text()))
    return 1


staged(main)
