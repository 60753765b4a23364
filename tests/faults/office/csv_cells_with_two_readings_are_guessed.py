"""`import` guesses at three kinds of CSV column, says nothing, and stores other values than the
file's author meant.

- A German spreadsheet, with semicolons, writes 110,000 volts as `110.000`, beside `400`. That
becomes 110. - DuckDB writes a list of tags as `[rust, leak]`. That becomes one string, so a filter
on a tag finds nothing. - Firmware `1.1` and `1.10` become the same number, so a filter for one
finds both.

Right: "the command doesn't guess". It reads each as it was meant, or refuses the file and says why.
Only JSON is a list unless a flag says otherwise, so --list-fields names the column of tags.
"""

import os

from bucket import attempt, staged

CONTROL = bool(os.environ.get("CONTROL"))
# The delimiter, the cells of the records a and b, and filters of which one must find just a.
CASES = {
    "volts": (";", ["110000" if CONTROL else "110.000", "400"], [{"gt": 1000}]),
    "tags": (
        ",",
        ['"[""rust"", ""leak""]"', '"[""dent""]"'] if CONTROL else ['"[rust, leak]"', "[dent]"],
        ["rust"],
    ),
    "firmware": (",", ["1.10", "1.2" if CONTROL else "1.1"], ["1.10", 1.1]),
}


def main(rig, _):
    node, wrong = rig.node(), {}
    for name, (delimiter, cells, tests) in CASES.items():
        rows = [
            ["id", "vector", name],
            ["a", '"[0.1, 0.5, 0.3]"', cells[0]],
            ["b", '"[0.7, 0.2, 0.4]"', cells[1]],
        ]
        (rig.dir / "rows.csv").write_text("".join(delimiter.join(row) + "\n" for row in rows))
        lists = ["--list-fields", name] if name == "tags" else []
        code, said = attempt(rig, "import", "--region", name, "rows.csv", *lists)
        assert not (code and CONTROL), said

        def hits(**more):
            return node.call(
                "POST", f"/v1/regions/{name}/search", {"vector": [0.1, 0.5, 0.3], **more}
            )["hits"]

        if code == 0 and ["a"] not in [
            [hit["id"] for hit in hits(filter={name: test})] for test in tests
        ]:
            wrong[name] = [hit["payload"][name] for hit in hits()]
    print(f"misread in silence: {wrong}")
    return bool(wrong)


staged(main)
