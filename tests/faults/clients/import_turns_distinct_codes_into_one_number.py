"""An import silently turns distinct codes in a CSV file into one number, or rewrites ids.

- The bay codes 12E3, 1E3, 10E2 and 1000 become numbers. A filter for 1000 then passes three
  records, and neither `text` nor a filter finds "12E3".
- The versions 2.0 and 2.00 become one number, though 1.1 beside 1.10 is refused.
- Between semicolons, the ids 110.000 and 220.000 become "110" and "220", though the same cells are
  refused in any other column, as their points may mark thousands.

Right: the command doesn't guess. It keeps such cells as text, or refuses the file.
With CONTROL=1 each cell has a letter before it.
"""

import json
import os

from bucket import attempt, last_line, staged

MARK = "x" if os.environ.get("CONTROL") else ""
CASES = {
    "bay": ["12E3", "1E3", "10E2", "1000"],
    "version": ["2.0", "2.00", "2.1", "3.5"],
    "id": ["998", "999", "110.000", "220.000"],
}


def main(rig, _):
    rig.node()
    failed = False
    for column, plain in CASES.items():
        cells = [MARK + cell for cell in plain]
        lines = [f"{cell};[{row + 1}, {row * row}]\n" for row, cell in enumerate(cells)]
        (rig.dir / "rows.csv").write_text(f"{column};vector\n" + "".join(lines))
        code, said = attempt(rig, "import", "--region", column, "rows.csv")
        if code:
            assert code == 1, said
            print(f"{column}: refused: {last_line(said)}")
            continue
        rig.cli("export", "--region", column, rig.dir / "out.jsonl")
        records = [json.loads(line) for line in (rig.dir / "out.jsonl").open()]
        got = [one["id"] if column == "id" else one["payload"][column] for one in records]
        print(f"{column}: {cells} became {got}")
        failed |= set(got) != set(cells)
    return failed


staged(main)
