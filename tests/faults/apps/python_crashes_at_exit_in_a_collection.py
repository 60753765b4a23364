"""A Python app crashes at its exit if a daemon thread's call has started a collection of garbage.

Before Python 3.12, making a list may start one, and so run any finalizer. An exiting Python ends
the thread by unwinding it, and no guard lies between that finalizer and Rust.

Right: the app exits with 0. With CONTROL=1 the app collects the garbage itself. It needs the Python
package, under Python 3.10 or 3.11.
"""

from bucket import staged
from exiting import dies_at_exit

APP = """
import gc, os

class Cycle:
    def __del__(self):
        linger()

def work():
    device = cellsync.Device.open(sys.argv[1], dim=2)
    device.add([[1, 2]])
    found = device.search([1, 2])
    collect = gc.collect if os.environ.get("CONTROL") else int
    gc.disable()
    gc.set_threshold(1)
    spare_lists = [[] for _ in range(1000)]
    cycle = Cycle()
    cycle.me = cycle
    del cycle
    gc.enable()
    collect()
    found.ids
"""

staged(lambda rig, _: dies_at_exit(APP, rig.dir))
