"""The nodes are upgraded, and an auditor's laptop still has the command of 0.5.0.

Once anybody has shared or deleted a file, `cellsync audit` fails on that page, since the reply has
an action that it doesn't know.

Right: it prints the audit. With CONTROL=1 no file is shared. It needs CELLSYNC_0_5_0_BIN.
"""

import os
import subprocess

from bucket import last_line, staged
from file_steps import CONTROL, cloud, put


def main(rig, _):
    name = put(cloud(rig, north="hold"), b"a manual", "north")
    CONTROL or rig.cli("files", "share", "--region", "north", name)
    command = [os.environ["CELLSYNC_0_5_0_BIN"], "audit"]
    done = subprocess.run(command, env=rig.env, capture_output=True, text=True, timeout=120)
    print(f"it exits with {done.returncode}: {last_line(done.stderr)}")
    return done.returncode != 0


staged(main)
