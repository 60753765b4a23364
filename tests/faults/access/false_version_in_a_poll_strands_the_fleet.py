"""One false version in one tablet's poll can leave every tablet `Forked`, with no way for the
operator to mend it.

A faulty tablet says once that it holds version 2^52 - 1, and is revoked. A later restore of a
snapshot believes it, and moves every region above 2^52. The store is then lost, and an older backup
is restored with --accept-loss. That restore goes by the calendar, and so lands below what tablets
hold. No further restore helps, as it ignores versions from 2^52 on, and `above` refuses them.

Right: the other tablet syncs, at the latest once the restore has been repeated. It needs the
system's libxxhash.
"""

import ctypes
import http.client
import os
import shutil
import struct
import time

import cbor2
from bucket import staged, vectors
from rig import status_of

CLAIMED = 1000 if os.environ.get("CONTROL") else 2**52 - 1


def poll(node, token: str) -> None:
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    body = cbor2.dumps([bytes(8), [CLAIMED, bytes(16)], False, 0, None, [0, 1 << 40, "0.4.0"], []])
    covered = b"CSYN\x02\x12" + struct.pack("<I", len(body)) + body
    link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=60)
    sealed = covered + struct.pack("<Q", xxh3(covered, len(covered)))
    link.request("POST", "/sync/v1/regions/r/poll", sealed, {"Authorization": f"Bearer {token}"})
    link.getresponse().read()
    link.close()


def main(rig, _bucket) -> bool:
    node, tablet = rig.pair(vectors(100))

    def stop() -> None:
        node.process.terminate()
        node.process.wait()

    def go_back_to(backup: str) -> None:
        rig.cli("restore", "--store", rig.dir / backup, "--accept-loss")
        node.args[3], node.args[5] = str(rig.dir / backup), str(rig.dir / f"{backup}-cache")
        node.start()

    rig.cli("backup", "--store", rig.dir / "store", rig.dir / "older")
    poll(node, rig.cli("enroll", "faulty", "--region", "r"))
    rig.cli("revoke", "faulty")
    time.sleep(30)  # until the node has saved what it heard
    stop()
    shutil.copytree(rig.dir / "store", rig.dir / "newer")
    go_back_to("newer")
    held = tablet.sync(30)["versions"]["r"]
    stop()
    go_back_to("older")

    status_of(lambda: tablet.sync(10))
    asked = [{"accept_loss": True, "above": held}, {"accept_loss": True}]
    restores = [status_of(lambda: node.call("POST", "/v1/restore", body)) for body in asked]
    status = status_of(lambda: tablet.sync(10))
    print(
        f"the tablet holds {held}; further restores got {restores}; its sync got {status}: "
        f"{tablet.status()['last_error']}"
    )
    return status != 200


staged(main)
