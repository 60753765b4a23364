"""`enroll --from` takes the row of `tablet-1` for the header, and never enrols that tablet.

Headings are compared by their letters alone, so `tablet-1` or `device-07` passes for the heading
`tablet` or `device`. A plain list of names then loses its first tablet, with exit 0 and no note.
Under the header `hostname,region`, the first row is taken for the header too, so the other tablets
get the default region in place of their own.

Right: every row is enrolled in its own region, or the file is refused for lack of a column `name`.
With CONTROL=1 the names are unit-1 and so on.
"""

import os

from bucket import attempt, last_line, staged

STEM = "unit" if os.environ.get("CONTROL") else "tablet"
CASES = [
    ("", {f"{STEM}-{number}": "" for number in (1, 2, 3)}),
    ("hostname,region\n", {f"{STEM}-{number}": "south" for number in (4, 5, 6)}),
]


def main(rig, _):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32})
    for region in ("north", "south"):
        node.call("PUT", f"/v1/regions/{region}", {"captures": "hold"})
    failed = False
    for number, (header, rows) in enumerate(CASES):
        lines = [",".join(filter(None, row)) + "\n" for row in rows.items()]
        (rig.dir / "fleet.csv").write_text(header + "".join(lines))
        options = ["--from", "fleet.csv", "--out", f"tokens-{number}.csv", "--region", "north"]
        code, said = attempt(rig, "enroll", *options)
        assert code in (0, 1), said
        devices = node.call("GET", "/v1/status")["devices"]
        got = {one["name"]: one["regions"] for one in devices if one["name"] in rows}
        wanted = {} if code else {name: [region or "north"] for name, region in rows.items()}
        print(f"exit {code}, {last_line(said)!r}: wanted {wanted}, got {got}")
        failed |= got != wanted
    return failed


staged(main)
