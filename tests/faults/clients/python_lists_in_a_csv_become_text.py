"""A CSV column of Python's lists silently becomes text if they hold True, False, None or NumPy's
numbers.

pandas writes a list as Python prints it. `[{'part': 'seal', 'ok': 0}]` is imported as a list, and
`{'ok': False}` is refused. But `[{'part': 'seal', 'ok': False}]` is imported as a string, with no
note, so filters find nothing in it.

Right: each column that --list-fields names is read as lists, or the file is refused. With CONTROL=1
the lists have only strings and plain numbers.
"""

import os

from bucket import attempt, last_line, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))
# A cell, its control, and a filter that both match.
CASES = [
    ("[{'part': 'seal', 'ok': False}]", "[{'part': 'seal', 'ok': 0}]", {"x.part": "seal"}),
    ("[np.float64(1.5), np.float64(2.5)]", "[1.5, 2.5]", {"x": 1.5}),
    ("[np.str_('rust')]", "['rust']", {"x": "rust"}),
    ("[None, 'rust']", "['leak', 'rust']", {"x": "rust"}),
]


def main(rig, _):
    node, photos, wrong = rig.node(), vectors(5), 0
    for at, (cell, control, wanted) in enumerate(CASES):
        cell = control if CONTROL else cell
        rows = [f'p{row},"{vector.tolist()}","{cell}"\n' for row, vector in enumerate(photos)]
        (rig.dir / "in.csv").write_text("id,vector,x\n" + "".join(rows))
        code, said = attempt(rig, "import", "--region", f"r{at}", "in.csv", "--list-fields", "x")
        if code:
            assert code == 1, said
            assert '"x"' in said, said
            print(f"{cell}: refused: {last_line(said)}")
            continue
        hits = node.call(
            "POST", f"/v1/regions/r{at}/search", {"vector": photos[0], "filter": wanted}
        )["hits"]
        print(f"{cell}: the filter finds {len(hits)} of 5")
        wrong += len(hits) != 5
    return wrong > 0


staged(main)
