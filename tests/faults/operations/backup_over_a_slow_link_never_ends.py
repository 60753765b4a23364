"""A backup of a folder store of 117 MiB to a bucket, over a steady link of 10 Mbit/s, doesn't end.

After ten minutes it has carried 718 MiB. Release 0.3.0 ends in about three, having carried 224.

Right: it ends within ten minutes, which is enough to read everything back too. CONTROL=1 has a
quick link.
"""

import os

from bucket import attempt, last_line, staged, vectors


def main(rig, bucket):
    node = rig.node()
    rig.load("r", vectors(60_000, 384))
    node.kill()
    bucket.bytes_per_s = 0 if os.environ.get("CONTROL") else 1_250_000
    code, said = attempt(rig, "backup", "--store", rig.dir / "store", "s3://b/copy")
    saved = sum(map(len, bucket.objects.values()))
    print(
        f"exit {code}; carried {bucket.carried >> 20} MiB, saved {saved >> 20}: {last_line(said)}"
    )
    return code != 0


staged(main)
