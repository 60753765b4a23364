"""Right: a CSV column of Python's lists that becomes text is named in a note.

The note looks only at the column's first text. If that is a placeholder such as `-`, the import
says nothing, and filters on the tags find nothing. 0.4.0 refused the file.

With CONTROL=1 the placeholder comes last.
"""

import os

from bucket import attempt, staged


def main(rig, _):
    rig.node()
    cells = ["-", "['rust', 'leak']", "['dent']", "['rust']"]
    cells = cells[::-1] if os.environ.get("CONTROL") else cells
    rows = "".join(f'"[1, 2]","{cell}"\n' for cell in cells)
    (rig.dir / "in.csv").write_text("vector,tags\n" + rows)
    print(said := attempt(rig, "import", "--region", "r", "in.csv")[1])
    return 'the column "tags" is read as text' not in said


staged(main)
