"""A backup goes to a bucket with versioning, which keeps whatever an update removes.

The manual says that a backup loses a deleted record at its next update.

Right: the command copies nothing, unless the operator has allowed versioning. The probe that a
killed check leaves behind stops no later backup.
"""

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, bucket):
    written = []

    def with_versions(call):
        with bucket.lock:
            status, body, headers = bucket.decide(call)
        is_versioned = call.name.startswith("versioned/")
        if is_versioned and call.method == "PUT" and "/probes/" not in call.name:
            written.append(call.name)
        return status, body, headers | ({"x-amz-version-id": "3HL4kq"} if is_versioned else {})

    bucket.hook = with_versions
    live = rig.dir / "live"
    node_on(rig, live).upsert("r", ["a"], vectors(1))
    rig.cli("backup", "--store", live, "s3://plain/nightly")
    status, output = attempt(rig, "backup", "--store", live, "s3://versioned/nightly")
    print(f"the backup exits {status} with {len(written)} objects copied: {last_line(output)}")
    if status == 0 or written or "--allow-versioning" not in output:
        return True
    rig.cli("backup", "--store", live, "s3://versioned/nightly", "--allow-versioning")
    rig.cli("verify", "--store", "s3://versioned/nightly")
    probes = rig.dir / "copy/probes"
    probes.mkdir(parents=True)
    (probes / ("0" * 32)).write_bytes(b"\0")
    return attempt(rig, "backup", "--store", live, probes.parent)[0] != 0


staged(main)
