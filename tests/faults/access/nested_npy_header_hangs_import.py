"""A .npy file of 200 bytes makes `cellsync import` spin for good.

Its header has 40 nested brackets, and the header's parser takes twice as long or more for each.

Right: the command refuses the file at once, with a reason, as it does with three brackets.
"""

import os
import struct

from bucket import attempt, last_line, staged

DEPTH = 3 if os.environ.get("CONTROL") else 40


def main(rig, _bucket) -> bool:
    rig.node()
    header = (
        "{'descr': " + "[" * DEPTH + "]" * DEPTH + ", 'fortran_order': False, 'shape': (1, 2), }\n"
    )
    (rig.dir / "odd.npy").write_bytes(
        b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header.encode() + bytes(8)
    )
    code, text = attempt(rig, "import", "--region", "r", "--dry-run", "odd.npy", limit_s=20)
    print(
        "it still ran after 20 s" if code is None else f"it exited with {code}: {last_line(text)}"
    )
    return code != 1


staged(main)
