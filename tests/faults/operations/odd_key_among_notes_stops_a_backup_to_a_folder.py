"""A stray key under health/ now fails every backup of a bucket to a folder.

Backups have begun to copy whatever is under health/, leaving/ and revocations/, and a folder can't
hold every name that a bucket can.

Right: other files are left alone, and the backup exits 0. CONTROL=1 adds no key.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, bucket):
    node_on(rig, "s3://b/p").upsert("r", ["a"], vectors(1))
    if not os.environ.get("CONTROL"):
        bucket.objects["b/p/health/ticket #12"] = b"a note"
    code, said = attempt(rig, "backup", "--store", "s3://b/p", rig.dir / "nightly")
    print(f"the backup exits {code}: {last_line(said)}")
    return code != 0


staged(main)
