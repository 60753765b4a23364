"""On Python 3.10, `Cloud.files` raises `ValueError` for every file that a folder holds.

The node gives a file's time with nine decimals, as the file system has it. Before 3.11, Python
reads only three or six. The package supports 3.10, and `cellsync cluster` keeps its files in a
folder. It needs a Python 3.10 with NumPy and urllib3, as `python3.10` or in PYTHON_3_10. That runs
this Python's `cellsync` package.

Right: the list has the file. With CONTROL=1 the files are in a bucket, whose times are coarser.
"""

import os
import subprocess

from bucket import last_line, staged
from file_places import CONTROL, cloud, put

import cellsync

JOB = """
import sys
from cellsync.cloud import Cloud
assert sys.version_info[:2] == (3, 10)
print("began", flush=True)
print(*[file.name for file in Cloud().files("r")])
"""


def main(rig, _):
    node = cloud(rig, "s3://photos/files" if CONTROL else rig.dir / "files")
    name = put(node, b"a manual", "r")
    (packages := rig.dir / "packages").mkdir()
    (packages / "cellsync").symlink_to(cellsync.__path__[0])
    command = [os.environ.get("PYTHON_3_10", "python3.10"), "-c", JOB]
    env = rig.env | {"PYTHONPATH": str(packages)}
    done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
    assert "began" in done.stdout, done.stderr
    print(
        last_line(done.stderr)
        if done.returncode
        else f"the list has the file: {name in done.stdout}"
    )
    return name not in done.stdout


staged(main)
