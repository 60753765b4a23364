"""`cellsync search --after` can't be run past about 6,100 hits, though pages last for 10,000.

The cursor is an argument, of which Linux allows 128 KiB. It has 21 characters for each hit, where
that of 0.3.0 had 11, so the shell says "Argument list too long". The command has no other way in.

Right: the command pages through 10,000 hits, if need be by `--after @FILE` or `--after -`.
With CONTROL=1 the pages stop at 6,000 hits.
"""

import errno
import json
import os
import subprocess

from bucket import staged, vectors
from rig import binary


def page_after(rig, cursor):
    command = [binary(), "search", "--region", "r", "--like", "0", "-k", "1000", "--after"]
    (rig.dir / "cursor").write_text(cursor)
    for given in (cursor, f"@{rig.dir / 'cursor'}", "-"):
        try:
            done = subprocess.run(
                [*command, given], env=rig.env, input=cursor, capture_output=True, text=True
            )
        except OSError as error:
            assert error.errno == errno.E2BIG
            continue
        if done.returncode == 0:
            return json.loads(done.stdout)
    return None


def main(rig, _):
    rig.node()
    rig.load("r", vectors(11_000, 8))
    ids, cursor, wanted = set(), "", 6000 if os.environ.get("CONTROL") else 10_000
    while len(ids) < wanted and (page := page_after(rig, cursor)):
        assert len(page["hits"]) == 1000
        ids, cursor = ids | {hit["id"] for hit in page["hits"]}, page["next"]
    print(f"the pages have {len(ids)} of {wanted} hits, and the cursor {len(cursor)} characters")
    return len(ids) < wanted


staged(main)
