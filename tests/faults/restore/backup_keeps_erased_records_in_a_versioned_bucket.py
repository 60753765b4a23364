"""A backup goes to a bucket with versioning, which keeps whatever an update removes.

The manual says that a backup loses a deleted record at its next update.

Right: the command makes its copy, but fails unless the operator has allowed versioning.
"""

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, bucket):
    def with_versions(call):
        with bucket.lock:
            status, body, headers = bucket.decide(call)
        is_versioned = call.name.startswith("versioned/")
        return status, body, headers | ({"x-amz-version-id": "3HL4kq"} if is_versioned else {})

    bucket.hook = with_versions
    live = rig.dir / "live"
    node_on(rig, live).upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", live, "s3://plain/nightly")
    status, output = attempt(rig, "backup", "--store", live, "s3://versioned/nightly")
    print(f"the backup exits {status}: {last_line(output)}")
    rig.cli("verify", "--store", "s3://versioned/nightly")
    if status == 0 or "--allow-versioning" not in output:
        return True
    rig.cli("backup", "--store", live, "s3://versioned/nightly", "--allow-versioning")
    return False


staged(main)
