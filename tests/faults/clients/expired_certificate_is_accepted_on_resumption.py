"""A running tablet goes on making new connections to a node whose certificate has expired.

The node's certificate ends 20 seconds after the start. A tablet syncs before then. After the end,
all connections are cut, three times, and each time the tablet connects anew and uploads a capture.
It resumes its TLS session, which checks no certificate, and each resumption earns tickets for
another week. So the expiry shows only when the app restarts, which the script confirms last.

Right: a tablet makes no new connection under a certificate that has expired by its clock.
With CONTROL=1 the tablet is opened again after the expiry, so that it has no session to resume.
"""

import os
import socket
import time
from contextlib import suppress
from typing import ClassVar

from bucket import openssl, staged, tls_node, vectors
from link import Link

import cellsync

LIFE_S = 20
AUTHORITY = """[ca]
default_ca = own
[own]
database = issued
new_certs_dir = .
rand_serial = yes
default_md = sha256
policy = any
[any]
commonName = supplied
"""


class CutLink(Link):
    """It can end the connections that it has."""

    ends: ClassVar = []

    def _carry(self, near):
        self.ends.append(near)
        super()._carry(near)

    def cut(self):
        for end in self.ends:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        time.sleep(0.5)


def main(rig, _):
    openssl(rig, "req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=authority")
    openssl(rig, "req -newkey rsa:2048 -nodes -keyout node.key -out request -subj /CN=node")
    for name, text in {
        "ca.cnf": AUTHORITY,
        "issued": "",
        "names": "subjectAltName=IP:127.0.0.1\n",
    }.items():
        (rig.dir / name).write_text(text)
    end = time.time() + LIFE_S
    until = time.strftime("%y%m%d%H%M%SZ", time.gmtime(end))
    openssl(
        rig,
        f"ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -extfile names -enddate "
        f"{until} -in request -out node.pem",
    )
    node = tls_node(
        rig,
        rig.dir / "store",
        "--tls-cert",
        rig.dir / "node.pem",
        "--tls-key",
        rig.dir / "node.key",
    )
    rig.env |= {"CELLSYNC_URL": node.url, "CELLSYNC_CA": str(rig.dir / "ca.pem")}
    rig.load("r", vectors(100))
    token, link = rig.cli("enroll", "t", "--region", "r"), CutLink(node.port)
    options = {
        "cloud": link.url.replace("http", "https"),
        "token": token,
        "ca": rig.dir / "ca.pem",
        "auto_sync": False,
    }

    def syncs(device, timeout_s):
        try:
            return device.sync(timeout_s).pending == 0
        except cellsync.Error:
            return False

    device = cellsync.Device.open(rig.dir / "t", **options)
    is_in_time = syncs(device, 10) and time.time() < end
    assert is_in_time, "no sync while the certificate was valid"
    time.sleep(end + 3 - time.time())
    if os.environ.get("CONTROL"):
        device.close()
        device = cellsync.Device.open(rig.dir / "t", **options)
    accepted = 0
    for number in range(3):
        link.cut()
        connections = len(link.ends)
        device.add(vectors(1, seed=number + 1))
        accepted += syncs(device, 6)
        assert len(link.ends) > connections, "the tablet made no new connection"
    device.close()
    with cellsync.Device.open(rig.dir / "t", **options) as device:
        assert not syncs(device, 3), "the certificate has not expired"
        print("after a restart:", device.status().last_error)
    print(f"{accepted} of 3 syncs on new connections succeeded after the certificate had expired")
    return accepted > 0


staged(main)
