"""A Python app crashes at its exit if a daemon thread's `add` is in a payload's finalizer.

The binding dropped the last reference to a payload that a generator made. An exiting Python before
3.14 ends the thread by unwinding it, and no guard lay between that finalizer and Rust.

Right: the app exits with 0. With CONTROL=1 the app drops the payload itself. It needs the Python
package.
"""

from bucket import staged
from exiting import dies_at_exit

APP = """
import os

class Payload(dict):
    def __del__(self):
        linger()

def work():
    payloads = (Payload(kind="photo") for _ in range(1))
    device = cellsync.Device.open(sys.argv[1], dim=2)
    device.add([[1, 2]], list(payloads) if os.environ.get("CONTROL") else payloads)
"""

staged(lambda rig, _: dies_at_exit(APP, rig.dir))
