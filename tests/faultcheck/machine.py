"""Starts, stops and ages the nodes and tablets, each a process of its own, and records what it
did."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time

from common import now


class Machine:
    def __init__(self, config, folder, history, net):
        self.config, self.history, self.net = config, history, net
        self.disk, self.logs = folder / "disk", folder / "logs"
        self.store, self.processes, self.tokens, self.closed = self.disk / "store", {}, {}, False
        self.binaries = {}  # of the processes that run another release than the rest
        self.env = {
            name: value for name, value in os.environ.items() if not name.startswith("CELLSYNC_")
        }
        self.env |= {"CELLSYNC_ADMIN_KEY": config["key"], "CELLSYNC_LOCAL_KEY": config["key"]}

    def note(self, what, name, t0=None, **more):
        self.history.write("event", name, t0, what=what, **more)

    def begin_cloud(self):
        """The nodes of a release that has no `init` begin the cloud themselves."""
        binary = self.binaries.get(next(iter(self.config["nodes"])), self.config["binary"])
        subprocess.run([binary, "init", "--store", self.store], env=self.env, capture_output=True)

    def start(self, name, *flags, wait=True):
        """Says whether the process came up."""
        if self.closed:
            raise RuntimeError("the run is over")
        env, nodes = dict(self.env), self.config["nodes"]
        if me := nodes.get(name):
            args = [
                "cloud",
                "--store",
                self.store,
                "--cache",
                self.disk / name,
                "--tls-name",
                "localhost",
            ]
            args += ["--advertise", f"https://localhost:{me['front']}", *me.get("flags", [])]
        else:
            me = self.config["tablets"][name]
            ports = (
                me["ports"].values() if "link" in me else (node["front"] for node in nodes.values())
            )
            args = [
                "device",
                "--dir",
                self.disk / name,
                "--ca",
                self.config["ca"],
                *me.get("flags", []),
            ]
            args += ["--cloud", ",".join(f"https://localhost:{port}" for port in ports)]
            env["CELLSYNC_TOKEN"] = self.tokens[me.get("device", name)]
        binary = self.binaries.get(name, self.config["binary"])
        command = [binary, *args, "--listen", f"127.0.0.1:{me['port']}", *flags]
        self.note("start", name)
        with open(self.logs / f"{name}.log", "ab") as log:  # noqa: PTH123
            process = subprocess.Popen(
                command, env=env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log
            )
        process.asked, process.is_up, process.settled = None, False, threading.Event()
        process.watcher = threading.Thread(target=self.watch, args=(name, process), daemon=True)
        self.processes[name] = process
        if name in nodes:
            self.net("up", name, process.pid)
        process.watcher.start()
        if wait and not process.settled.wait(90):
            self.note("stuck", name)
            self.kill(name)
        return process.is_up

    def watch(self, name, process):
        with process.stdout:
            if process.stdout.readline():  # it prints its URL once it answers
                process.is_up = True
                self.note("up", name)
                process.settled.set()
            code = process.wait()
        if name in self.config["nodes"]:
            self.net("down", name)
        said = (
            ""
            if code == process.asked
            else (self.logs / f"{name}.log").read_text(errors="replace")[-300:]
        )
        self.note(
            "exit", name, code=code, asked=code == process.asked, was_up=process.is_up, said=said
        )
        process.settled.set()

    def is_up(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def signal(self, name, number):
        with contextlib.suppress(ProcessLookupError):
            self.processes[name].send_signal(number)

    def end(self, what, name, number, code):
        if self.is_up(name):
            process = self.processes[name]
            process.asked = code
            self.note(what, name, was_up=process.is_up)
            self.signal(name, number)
            process.watcher.join(40)
            if process.watcher.is_alive():
                self.note("stuck", name)
                self.kill(name)

    def kill(self, name):
        self.end("kill", name, signal.SIGKILL, -signal.SIGKILL)

    def stop(self, name):
        self.end("stop", name, signal.SIGTERM, 0)

    @contextlib.contextmanager
    def paused(self, name):
        t0 = now()
        self.signal(name, signal.SIGSTOP)
        yield
        self.signal(name, signal.SIGCONT)
        self.note("pause", name, t0)

    def pause(self, name, seconds):
        with self.paused(name):
            time.sleep(seconds)

    def slow(self, name, seconds, stopped, running):
        """Lets a node run only in short turns on one core, too often for the others to give up
        on it."""
        t0, cores = now(), os.sched_getaffinity(0)
        self.pin(name, {max(cores)})
        while now() < t0 + seconds:
            self.signal(name, signal.SIGSTOP)
            time.sleep(stopped)
            self.signal(name, signal.SIGCONT)
            time.sleep(running)
        self.pin(name, cores)
        self.note("slow", name, t0, stopped=stopped, running=running)

    def pin(self, name, cores):
        for _ in range(2):  # a thread may have been born meanwhile
            for thread in (
                os.listdir(f"/proc/{self.processes[name].pid}/task") if self.is_up(name) else ()  # noqa: PTH208
            ):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)

    # These need the process to be down.

    def snapshot(self, name):
        shutil.rmtree(self.disk / f"{name}.old", ignore_errors=True)
        shutil.copytree(self.disk / name, self.disk / f"{name}.old")
        self.note("snapshot", name)

    def old_disk(self, name):
        shutil.rmtree(self.disk / name)
        shutil.copytree(self.disk / f"{name}.old", self.disk / name)
        self.note("old_disk", name)

    def empty_disk(self, name):
        shutil.rmtree(self.disk / name)
        self.note("empty_disk", name)

    def unindex(self, name):
        shutil.rmtree(self.disk / name / "index")
        self.note("unindex", name)

    def flip(self, name, path, draws):
        data = bytearray(path.read_bytes())
        at, bit = draws.randrange(len(data.rstrip(b"\0")) or 1), draws.randrange(8)
        data[at] ^= 1 << bit
        path.write_bytes(data)
        self.note("flip", name, file=path.name, at=at, bit=bit)

    def close(self):
        self.closed = True
        for name in list(self.processes):
            self.kill(name)


def watch_machine(history, folder):
    """Records each time that this machine's own timers or disk were late, so that the product
    isn't blamed."""

    def disk():
        fd = os.open(folder / "probe", os.O_WRONLY | os.O_CREAT)
        while True:
            t0 = now()
            os.pwrite(fd, b"x", 0)
            os.fsync(fd)
            if now() - t0 > 0.2:
                history.write("late", "disk", t0)
            time.sleep(0.1)

    threading.Thread(target=disk, daemon=True).start()
    while True:
        began, lateness = now(), []
        for _ in range(250):
            t0 = now() + 0.02
            time.sleep(0.02)
            lateness.append(now() - t0)
            if lateness[-1] > 0.1:
                history.write("late", "timer", t0)
        history.write("timers", "test", began, p99=sorted(lateness)[-3])
