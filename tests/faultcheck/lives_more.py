"""lives.py with what it leaves out. order.py checks the record. usage: as lives.py

Tablets lose power where they were only killed. They run on the command, the Python package or
the C library (CELLSYNC_C_LIB), by turns.
Half of them are behind nginx. Regions change their capture mode, and the seed chooses the metric
and the dtype.
"""

import os
import sys

import lives
from power import Disk
from proxy import nginx

lives.DEEDS["change_mode"] = 5
ENDS = []


class Cloud(lives.Cloud):
    def ask(self, method, path, body=None):
        if path == "/v1/collection":
            body |= {
                "metric": ("l2", "dot", "cosine")[self.seed % 3],
                "dtype": ("f32", "f16")[self.seed % 2 if self.seed % 3 else 0],  # l2 refuses f16
            }
        return super().ask(method, path, body)

    def play(self):
        self.env["CELLSYNC_C_LIB"] = os.environ["CELLSYNC_C_LIB"]
        self.env["PYTHONPATH"] = os.environ.get("PYTHONPATH", "")  # if the package isn't installed
        self.env["OPENBLAS_NUM_THREADS"] = "1"
        process, self.proxy = nginx(self.disk, [node.port for node in self.nodes])
        try:
            super().play()
        finally:
            process.kill()
            [end() for end in ENDS]


class Life(lives.Life):
    def __init__(self, cloud, number):
        super().__init__(cloud, number)
        self.power, args = None, list(self.tablet.args)
        if os.environ.get("POWER", "1") == "1":
            self.power = Disk(
                cloud.disk / f"{self.name}.disk",
                self.random.choice(("data=ordered", "data=writeback,noauto_da_alloc")),
            )
            ENDS.append(self.power.close)
            self.folder = args[2] = self.power.path / "folder"
        if number % 2:
            args[4] = cloud.proxy
        self.tablet.args = args

    def play(self):
        try:
            super().play()
        finally:
            self.power and self.power.close()

    def restart(self):
        if self.power and self.tablet.process:
            self.tablet.process.send_signal(lives.signal.SIGSTOP)
            self.power.cut(), self.cloud.kill(self.tablet), self.power.boot()
            self.note("power_loss")
        elif self.power:
            self.power.flush()
        app = [sys.executable, os.path.join(os.path.dirname(os.path.abspath(__file__)), "app.py")]  # noqa: PTH100, PTH118, PTH120
        self.tablet.program = self.random.choice((None, None, [*app, "python"], [*app, "c"]))
        self.note("on_" + (self.tablet.program or ["http"])[-1])
        super().restart()

    def change_mode(self):
        """The mode at its arrival decides a capture's fate, so no folder is left with an unsent
        one."""
        self.sync()
        if not self.look()["status"]["pending"]:
            self.snapshot() if self.old.exists() else None
            mode = "hold" if self.modes[region := self.region()] == "share" else "share"
            with self.cloud.steady():
                self.office(
                    "change_mode",
                    "PUT",
                    f"/v1/regions/{region}",
                    {"captures": mode},
                    region=region,
                    mode=mode,
                )
            self.modes[region] = mode


if __name__ == "__main__":
    lives.Cloud, lives.Life = Cloud, Life
    sys.exit(lives.main(*sys.argv[1:]) if 2 < len(sys.argv) < 6 else __doc__)
