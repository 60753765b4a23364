"""One tablet that is given a new token makes an interrupted bulk enrolment lose all its other
tokens.

The cloud takes an `enroll --from`, but its answer is lost. One crew can't wait, so the operator
runs `enroll NAME --replace` for its tablet, as the cloud advises. Every repeat of the bulk command
then gets 409.

Right: a repeat within seven days with the same admin key gives the other tablets their tokens. With
CONTROL=1 no token is replaced in between.
"""

import os
import socket
import subprocess
import threading
import time
from contextlib import suppress

from bucket import attempt, last_line, staged, vectors
from rig import binary

CONTROL = bool(os.environ.get("CONTROL"))
TABLETS = 200


def lose_answer(port):
    """A proxy that never passes on the answer to an enrolment."""
    listener = socket.create_server(("127.0.0.1", 0))
    asked = threading.Event()

    def pump(source, sink, is_up):
        with suppress(OSError):
            while data := source.recv(65536):
                if is_up and b"POST /v1/devices" in data:
                    asked.set()
                if is_up or not asked.is_set():
                    sink.sendall(data)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def main(rig, _):
    node = rig.node()
    rig.load("r", vectors(20))
    (rig.dir / "fleet.csv").write_text(
        "name,region\n" + "".join(f"t{at},r\n" for at in range(TABLETS))
    )
    command = ["enroll", "--from", "fleet.csv", "--out", "tokens.csv"]
    first = subprocess.Popen(
        [binary(), *command, "--url", lose_answer(node.port)], env=rig.env, cwd=rig.dir
    )
    try:
        deadline = time.monotonic() + 40
        while not node.call("GET", "/v1/status")["devices"]:
            assert time.monotonic() < deadline, "nothing was enrolled"
            time.sleep(0.05)
    finally:
        first.kill()
        first.wait()
    if not CONTROL:
        rig.cli("enroll", "t7", "--replace")
    code, said = attempt(rig, *command)
    out = rig.dir / "tokens.csv"
    tokens = len(out.read_text().splitlines()) - 1 if out.exists() else 0
    print(f"exit {code}, with {tokens} of {TABLETS} tokens: {last_line(said)}")
    return tokens < TABLETS - 1


staged(main)
