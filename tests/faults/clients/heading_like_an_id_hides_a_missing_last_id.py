"""An --ids file whose heading looks like an id, and whose last id is missing, shifts every id.

The heading is taken for the first id, and the empty last line for one that an editor left.

Right: the file is refused, or no vector gets another row's id. With CONTROL=1 the heading is `id`.
"""

import os

import numpy as np
from bucket import attempt, last_line, staged, vectors


def main(rig, _):
    node, photos = rig.node(), vectors(3)
    np.save(rig.dir / "photos.npy", photos)
    heading = "id" if os.environ.get("CONTROL") else "asset"
    (rig.dir / "ids.txt").write_text(f"{heading}\npump\nvalve\n\n")
    status, said = attempt(rig, "import", "--region", "r", "photos.npy", "--ids", "ids.txt")
    print(last_line(said))
    if status:
        assert "ids" in said, said
        return False
    return not np.allclose(node.call("GET", "/v1/regions/r/records/pump")["vector"], photos[0])


staged(main)
