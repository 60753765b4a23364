"""One bit flips in the control log's last slot, whose entry is over 16 KiB, while its node runs.

The slot is an enrolment of 1,000 tablets, and the next write is a revocation. A read fetches only
the end of so long an entry.

Right: every write that is confirmed can be read after a restart.
"""

import time

from bucket import staged, vectors
from rig import status_of

LATE = {"name": "late", "regions": ["r"]}


def main(rig, _):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    rig.cli("enroll", "stolen", "--region", "r")
    devices = [{"name": f"t{n}", "regions": ["r"]} for n in range(1000)]
    node.call("POST", "/v1/devices", {"devices": devices})
    time.sleep(4)
    last = max((folder := rig.dir / "store/control/slots").iterdir())
    data = bytearray(last.read_bytes())
    assert len(data) > 20_000, len(data)
    data[5000] ^= 1
    last.write_bytes(data)
    writes = [status_of(lambda: node.call("DELETE", "/v1/devices/stolen")) for _ in range(3)]
    writes.append(status_of(lambda: node.call("POST", "/v1/devices", {"devices": [LATE]})))
    behind = sum(path > last for path in folder.iterdir())
    try:
        node.restart()
        after = status_of(lambda: node.call("GET", "/v1/devices"))
    except RuntimeError as error:
        after = str(error)
    print(
        f"the writes got {writes}, {behind} slots follow the damage, and after a restart: {after}"
    )
    return 200 in writes and after != 200


staged(main)
