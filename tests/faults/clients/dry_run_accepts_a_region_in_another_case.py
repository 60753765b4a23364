"""Right: `import --dry-run` refuses `North` beside `north`, as the import itself does.

It says that it would add the records. With CONTROL=1 the name is `north`.
"""

import os

from bucket import attempt, staged, vectors


def main(rig, _):
    rig.node()
    rig.load("north", vectors(2))
    region = "north" if os.environ.get("CONTROL") else "North"
    command = ["import", "--region", region, "--overwrite", "load.npy"]
    dry, real = attempt(rig, *command, "--dry-run"), attempt(rig, *command)
    print(dry, real, sep="\n")
    return dry[0] != real[0] or (region == "North") != ("there is north" in dry[1])


staged(main)
