"""An --ids file with a heading and one missing id gives vectors their neighbours' ids.

`frame["asset"].to_csv("ids.csv", index=False)` writes the heading `asset`, and `""` for a missing
value. The import takes the heading for an id and passes over the empty row. The count then fits, so
it exits with 0, and every vector before the gap has the id of the row above.

Right: the file is refused, or each vector gets its own row's id. With CONTROL=1 no id is missing.
"""

import json
import os

import numpy as np
from bucket import attempt, last_line, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))
ROWS, GAP = 1000, 900


def main(rig, _):
    rig.node()
    photos = vectors(ROWS)
    np.save(rig.dir / "photos.npy", photos)
    ids = ['""' if row == GAP and not CONTROL else f"pole-{row}" for row in range(ROWS)]
    (rig.dir / "ids.csv").write_text("\n".join(["asset", *ids, ""]))
    code, said = attempt(rig, "import", "--region", "r", "photos.npy", "--ids", "ids.csv")
    if code:
        assert code == 1, said
        assert "ids" in said, said
        print(f"refused: {last_line(said)}")
        return 0
    rig.cli("export", "--region", "r", rig.dir / "out.jsonl")
    stored = {
        one["id"]: np.float32(one["vector"])
        for one in map(json.loads, (rig.dir / "out.jsonl").open())
    }
    wrong = sum(
        id_ in stored and not np.array_equal(stored[id_], photos[row])
        for row, id_ in enumerate(ids)
    )
    print(f"it said {said!r}, and {wrong} of {ROWS} ids have another row's vector")
    return wrong > 0


staged(main)
