"""The library and `cellsync-device` export plain JSON Lines under the names of other formats.

`cellsync export --device` and Python's `Cloud.export` gzip or refuse such a name. `Device::export`,
which Python's `Device.export` and C's `cellsync_export` call, writes JSON Lines into x.parquet,
x.csv or x.jsonl.gz. `cellsync-device export` refuses only `.parquet`.

Right: an export refuses a name with another format's ending, or writes that format.
With CONTROL=1 the name ends in .jsonl.
"""

import os

from bucket import staged, vectors

import cellsync

ENDINGS = ["jsonl"] if os.environ.get("CONTROL") else ["pq", "csv", "npy", "jsonl.gz", "zip"]


def main(rig, _):
    _, tablet = rig.pair(vectors(10))
    tablet.add(vectors(3, seed=1))
    tablet.kill()
    wrong = []
    for ending in ENDINGS:
        out = rig.dir / f"captures.{ending}"
        try:
            cellsync.Device.export(rig.dir / "t", out)
        except cellsync.InvalidError:
            if ending == "jsonl":
                raise
            continue
        if ending != "jsonl" and out.read_bytes().startswith(b'{"id"'):
            wrong.append(out.name)
    print(f"plain JSON Lines were written to {wrong}")
    return bool(wrong)


staged(main)
