"""One bad read of a sound edition is kept in the backup, and every later update then fails.

The store is sound throughout. During one update, one answer of the bucket has a flipped bit in a
region's newest edition. The update copies that, and exits 0. From then on `verify` fails for the
backup, and each update is refused, so the backup gets no further write.

Right: the update copies sound bytes or fails, and the next one works (docs/restores.md: `backup`
"reads back what it has copied"; run it again to update). CONTROL=1 flips no bit.
"""

import os

from bucket import attempt, last_line, node_on, staged, vectors


def main(rig, bucket):
    live, nightly, flipped = "s3://b/live", rig.dir / "nightly", []
    node = node_on(rig, live)

    def write(id_):
        node.upsert("r", [id_], vectors(1, seed=ord(id_)))
        node.call("GET", f"/v1/regions/r/records/{id_}")

    def flip_once(call):
        if call.method != "GET" or call.name != newest or flipped:
            return None
        flipped.append(call.name)
        status, data, headers = bucket.decide(call)
        return status, data[:40] + bytes([data[40] ^ 1]) + data[41:], headers

    write("a")
    rig.cli("backup", "--store", live, nightly)
    write("b")
    node.kill()
    newest = bucket.names("b/live/published/r/editions/slots/")[-1]
    if not os.environ.get("CONTROL"):
        bucket.hook = flip_once
    code, _ = attempt(rig, "backup", "--store", live, nightly)
    print(f"the update with {len(flipped)} bad reads exits {code}")
    assert flipped or os.environ.get("CONTROL")

    node.start()
    codes = []
    for id_ in "cd":
        write(id_)
        code, text = attempt(rig, "backup", "--store", live, nightly)
        print(f"a later update exits {code}: {last_line(text)}")
        codes.append(code)
    rig.cli("verify", "--store", live)
    code, _ = attempt(rig, "verify", "--store", nightly)
    print(f"verify exits 0 for the store, and {code} for the backup")
    return any([*codes, code])


staged(main)
