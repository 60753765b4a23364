"""A CSV file's id `4.0` is `4.0` or `4`, by the file's other rows, and nothing says which.

A manual's sections have the ids 4.0, 4.1 and 5.0. A second file corrects 4.0 and 5.0, and is
imported with `--overwrite`. It has no id with a fraction, so its ids become `4` and `5`. The region
then has five records, and tablets go on finding the two that were to be replaced. Quotes around the
ids make no difference.

Right: the region has three records, of which two are corrected, or the command refuses a file. With
CONTROL=1 the second file has 4.1 too.
"""

import json
import os

from bucket import attempt, staged


def main(rig, _):
    rig.node()
    corrected = ["4.0", "5.0", "4.1"] if os.environ.get("CONTROL") else ["4.0", "5.0"]
    for text, ids in (("old", ["4.0", "4.1", "5.0"]), ("new", corrected)):
        rows = "".join(f'"{id_}","[1,{id_},3]",{text}\n' for id_ in ids)
        (rig.dir / "in.csv").write_text("id,vector,text\n" + rows)
        code, said = attempt(rig, "import", "--region", "r", "--overwrite", "in.csv")
        print(said)
        if code:
            return False
    lines = map(json.loads, rig.cli("list", "--region", "r").splitlines())
    stored = sorted((line["id"], line["payload"]["text"]) for line in lines)
    print(stored)
    return len(stored) != 3 or sum(text == "new" for _, text in stored) != len(corrected)


staged(main)
