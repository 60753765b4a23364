"""`import` exits 0, though it has left out or changed a part of what it was given.

It skips a Parquet part whose name starts with `_`, ignores `--first-id 0` beside ids, takes the
last of a line's two ids, and turns Arrow's one-byte booleans into numbers.

Right: the booleans are booleans. The others could be read in two ways, so they are refused.
"""

import pyarrow as pa
import pyarrow.parquet as pq
from bucket import attempt, last_line, staged


def write_part(path, id_):
    bool8 = {"ARROW:extension:name": "arrow.bool8", "ARROW:extension:metadata": ""}
    flags = [pa.field(name, pa.int8(), metadata=bool8) for name in ("on", "off", "unset")]
    schema = pa.schema([("id", pa.string()), ("vector", pa.list_(pa.float32())), *flags])
    row = {"id": id_, "vector": [1, 2], "on": 1, "off": 0}
    path.parent.mkdir(exist_ok=True)
    pq.write_table(pa.Table.from_pylist([row], schema), path)
    pq.write_metadata(schema, path.parent / "_common_metadata")


def main(rig, _):
    node, failures = rig.node(), 0
    for name in ["plain/a.parquet", "parts/a.parquet", "parts/_b.parquet"]:
        write_part(rig.dir / name, name.replace("/", "-"))
    (rig.dir / "one.jsonl").write_text('{"id": "a", "vector": [1, 2]}\n')
    (rig.dir / "two.jsonl").write_text('{"id": "a", "vector": [1, 2], "id": "b"}\n')
    cases = [
        (["parts"], "_b.parquet"),
        (["one.jsonl", "--first-id", "0"], "--first-id"),
        (["two.jsonl"], '"id"'),
    ]
    for number, (args, cause) in enumerate(cases):
        status, said = attempt(rig, "import", "--region", f"r{number}", *args)
        print(f"{args}: exit {status}, {last_line(said)}")
        failures += status == 0 or cause not in said

    rig.cli("import", "--region", "r", rig.dir / "plain")
    payload = node.call("GET", "/v1/regions/r/records/plain-a.parquet")["payload"]
    print(payload)
    failures += not (payload["on"] is True and payload["off"] is False and payload["unset"] is None)
    return failures > 0


staged(main)
