"""What these scripts share: the product's own stand-in for S3, nodes on chosen cores, and `fleet
load`.
"""

import asyncio
import contextlib
import os
import resource
import signal
import subprocess
import sys
import threading
import time

from rig import Node, Server, binary, reserve_port

CONTROL = bool(os.environ.get("CONTROL"))
CORES = sorted(os.sched_getaffinity(0))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that the rig ends its programs


def on_cores(cores):
    return ["taskset", "-c", ",".join(map(str, cores))]


def stand_in(rig, *flags, cores=CORES):
    """Starts `cellsync fleet bucket`, and points the rig's later nodes at it."""
    server = Server(["fleet", "bucket", *flags], dict(rig.env), "", rig.dir / "bucket.log")
    server.prefix = on_cores(cores)
    rig.servers.append(server)
    server.start()
    rig.env["AWS_ENDPOINT"] = server.url
    return server


def new_node(rig, cores, *flags):
    name = f"node{len(rig.servers)}"
    args = ["cloud", "--store", "s3://fleet", "--cache", rig.dir / name, *flags]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / f"{name}.log")
    node.prefix, node.ca = on_cores(cores), rig.dir / name / "ca.pem"
    rig.servers.append(node)
    return node


def plain_node_on(rig, cores):
    node = new_node(rig, cores)
    node.start()
    rig.env["CELLSYNC_URL"] = node.url
    return node


def tls_node_on(rig, cores):
    node = new_node(rig, cores, "--tls-name", "localhost")
    how = {"env": node.env, "stdout": subprocess.PIPE, "stderr": node.log.open("w"), "text": True}
    is_new = node.begin_cloud()
    node.process = subprocess.Popen(node.prefix + node.args, **how)
    node.url = node.process.stdout.readline().strip()
    assert node.url, node.log.read_text()[-300:]
    if is_new:
        rig.cli("collection", "--captures", "share", "--url", node.url, "--ca", node.ca)
    return node


class Delay:
    """A TCP proxy to `port` that holds each piece of a request back for `seconds`."""

    def __init__(self, port):
        self.seconds, self._target, own = 0, port, reserve_port()
        self.url = f"http://127.0.0.1:{own}"
        loop = asyncio.new_event_loop()
        loop.set_exception_handler(lambda *_: None)
        loop.run_until_complete(asyncio.start_server(self._carry, "127.0.0.1", own, backlog=1024))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def _carry(self, near_in, near_out):
        async def pump(source, sink, is_request):
            try:
                while data := await source.read(1 << 20):
                    if is_request and self.seconds:
                        asyncio.get_running_loop().call_later(self.seconds, sink.write, data)
                    else:
                        sink.write(data)
            except OSError:
                pass
            await asyncio.sleep(self.seconds)
            sink.close()

        far_in, far_out = await asyncio.open_connection("127.0.0.1", self._target)
        await asyncio.gather(pump(near_in, far_out, True), pump(far_in, near_out, False))


class Group:
    """A program and its children, which end with the rig."""

    def __init__(self, rig, name, command):
        self.log = rig.dir / f"{name}.log"
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                list(map(str, command)), env=rig.env, stdout=log, stderr=log, start_new_session=True
            )
        rig.servers.insert(0, self)

    def kill(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


def shift_change(rig, urls, *flags, cores=CORES):
    """Starts `cellsync fleet load`, and returns as its light clients reconnect."""
    command = [*on_cores(cores), binary(), "fleet", "load", "--cloud", ",".join(urls)]
    command += ["--dir", rig.dir / "fleet", "--captures", 15000, "--burst-bytes", 16800]
    command += ["--tablets", 1, "--cores", 1, "--memory-mb", 0, "--crashes", 0, "--queries", 20]
    load = Group(rig, "load", [*command, "--searches-per-s", 1, *flags])
    deadline = time.monotonic() + 600
    while "light clients reconnect" not in load.log.read_text():
        assert load.process.poll() is None, load.log.read_text()[-300:]
        assert time.monotonic() < deadline, "the load did not begin"
        time.sleep(0.2)
    return load


def metric(text, name):
    """The sum of a metric's lines on a page of /metrics."""
    lines = [line for line in text.splitlines() if line.startswith(f"cellsync_{name}")]
    return sum(float(line.rpartition(" ")[2]) for line in lines)
