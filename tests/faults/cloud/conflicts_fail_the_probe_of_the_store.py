"""If S3 answers 409 to each of a starting node's racing probes, the node calls the store unsafe.

Right: it sends them again, and starts. Wrong: "the store doesn't honour create-if-absent".
"""

import itertools
import os

from bucket import error, node_on, staged


def main(rig, bucket):
    count = itertools.count()

    def conflict(call):
        if call.headers.get("If-None-Match") and "/probes/" in call.name and next(count) < 4:
            return error(409, "ConditionalRequestConflict")
        return None

    if not os.environ.get("CONTROL"):
        bucket.hook = conflict
    try:
        node_on(rig, "s3://b/live")
    except RuntimeError as refusal:
        print(refusal)
        return 1
    print("it starts")
    return None


staged(main)
