"""On a machine with no system certificates, such as a slim container, a node exits with "builder
error".

It needs none: its store is a folder and it listens on loopback. The admin commands fail likewise
for an http:// URL. Right: they work, or say what to install. CONTROL=1 keeps the system's
certificates.
"""

import os
import subprocess

from office import BIN, CONTROL, cloud, finish, vectors

import cellsync

with cloud() as (office, folder):
    office.upsert("north", ["a"], vectors(1))
    token = office.enroll("t", "north")
    if not CONTROL:
        (folder / "none").mkdir()
        (folder / "none.pem").touch()
        os.environ.update(SSL_CERT_FILE=str(folder / "none.pem"), SSL_CERT_DIR=str(folder / "none"))
    (folder / "second").mkdir()
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(
        [BIN, "cloud", "--listen", "127.0.0.1:0"], cwd=folder / "second", **pipes
    ) as node:
        started = bool(node.stdout.readline())
        node.terminate()
        print("node:", "started" if started else node.stderr.read().strip().splitlines()[-1])
    status = subprocess.run([BIN, "status", "--url", office.url], **pipes)
    print("status:", status.stderr.strip() or "worked")
    with cellsync.Device.open(folder / "t", cloud=office.url, token=token) as tablet:
        print("tablet: synced", tablet.sync(timeout_s=10).count)
finish(not started or status.returncode != 0)
