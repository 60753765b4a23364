"""A Python app that exits while a daemon thread runs the app's own code under a device's call."""

import subprocess
import sys
from pathlib import Path

START = """
import resource, sys, threading, time, cellsync
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
is_inside = threading.Event()

def linger(sleep=time.sleep):
    is_inside.set()
    while True:
        sleep(0.001)

class SlowToClose:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

sys.modules["camera"] = SlowToClose()
"""
END = """
threading.Thread(target=work, daemon=True).start()
assert is_inside.wait(50)
"""


def dies_at_exit(app: str, folder: Path) -> bool:
    """Whether a signal ends any of a few runs of `app`, whose `work` leads to `linger`."""
    codes = []
    for at in range(3):
        command = [sys.executable, "-c", START + app + END, folder / str(at)]
        run = subprocess.run(command, capture_output=True, text=True, timeout=100)
        assert run.returncode <= 0, run.stderr
        codes.append(run.returncode)
    print(f"the exit statuses are {codes}")
    return any(codes)
