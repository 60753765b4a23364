"""A tablet's captures are rescued with `export --device` and `import`, as if its modem were dead.

In a region that holds its captures, every other tablet gets them unreviewed, and the feed has none.

Right: in every format the import is refused, or the captures are held. CONTROL=1 lets the tablet
sync instead.
"""

import os

from boots import close
from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    node, tablet = rig.pair(vectors(1))
    rig.cli("region", "r", "--captures", "hold")
    photos = vectors(3, seed=1)
    ids = tablet.add(photos)
    if os.environ.get("CONTROL"):
        tablet.sync()
    else:
        close(tablet)
        for name in ("rescued.jsonl", "rescued.jsonl.gz", "rescued.parquet"):
            rig.cli("export", "--device", rig.dir / "t", rig.dir / name)
            code, said = attempt(rig, "import", "--region", "r", "--overwrite", name)
            print(last_line(said))
            assert code == 0 or "capture" in said, said
    other = rig.tablet("u", node.url)
    other.sync()
    shared = set(ids) & set(other.ids(photos[0], 10))
    print(f"another tablet has {len(shared)} of the captures")
    return bool(shared)


staged(main)
