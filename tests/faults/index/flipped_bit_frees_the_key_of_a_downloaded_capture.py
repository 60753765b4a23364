"""After one flipped bit in its replica, a tablet takes a used key for free, and a retry is fed
twice.

A tablet adds the shared capture k, and syncs. It is imaged again, and its first download ends, so
it knows k only from the replica, as it would a week after any add. One bit of that record flips
while it is closed. Offline, the app repeats the add. The look-up meets the damage, and takes "can't
be read" for "isn't there", although for a capture of the last week the same case is refused until a
sync.

Right: the feed has k once. The repeated add may be refused until a sync.
"""

import os
import shutil

import numpy as np
from bucket import staged
from rig import status_of, unit

vectors = unit(np.random.default_rng(16).normal(size=(101, 16)))


def main(rig, _):
    node, tablet = rig.pair(vectors[:100])

    def add():
        return tablet.add(vectors[100:], key="k", payload={"note": "cracked"})

    add()
    tablet.sync()
    tablet.kill()
    shutil.rmtree(rig.dir / "t")
    tablet.start()
    tablet.sync()
    tablet.settle()
    tablet.process.terminate()
    tablet.process.wait()

    files = [
        file
        for file in rig.dir.glob("t/index/r/replica/**/0*.*")
        if b'"cracked"' in file.read_bytes()
    ]
    assert files, "the payload wasn't found"
    for file in [] if os.environ.get("CONTROL") else files:
        file.write_bytes(file.read_bytes().replace(b'"cracked"', b'"bracked"'))
    tablet.start()
    status = status_of(add)
    tablet.sync()
    fed = [id_ for id_, _ in node.feed("r")]
    print(f"the repeated add gets {status}, and the feed has {fed}")
    return fed != ["t/k"]


staged(main)
