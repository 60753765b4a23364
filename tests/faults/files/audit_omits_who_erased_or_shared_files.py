"""A reviewer's key shares a held photo with every tablet, and an admin's key then erases all of the
region's files, which no rollback or backup of the store brings back.

`cellsync audit` "lists every admin write, with its time and its key's name", but has neither.

Right: the audit has a line for each key. With CONTROL=1 the keys promote a capture and delete a
record.
"""

import os

from boots import add
from bucket import attempt, staged
from steps import CONTROL, cloud_with_files, save, sync_files


def main(rig, _):
    node = cloud_with_files(rig, "hold")
    tablet = rig.tablet("t", node.url)
    name = save(tablet, os.urandom(50_000))
    add(tablet, "k", name), sync_files(tablet)
    calls = {
        "reviewer": ["promote", "--region", "r", "t/k"]
        if CONTROL
        else ["files", "share", "--region", "r", name],
        "admin": ["delete", "--region", "r", "a", "--yes"]
        if CONTROL
        else ["files", "delete", "--region", "r", name, "--yes"],
    }
    for role, args in calls.items():
        key = node.call("POST", "/v1/keys", {"role": role, "name": f"the-{role}"})["key"]
        assert attempt(rig, *args, CELLSYNC_ADMIN_KEY=key)[0] == 0
    entries = next(it for it in node.call("GET", "/v1/audit").values() if isinstance(it, list))
    authors = [role for role in calls if any(it["key"] == f"the-{role}" for it in entries)]
    print(f"the audit has the writes of {authors}, of {list(calls)}")
    return len(authors) < 2


staged(main)
