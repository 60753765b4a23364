"""A Python app crashes at its exit if a daemon thread's `open` is in its folder's `__fspath__`.

Right: the app exits with 0. With CONTROL=1 the app calls that method itself. It needs the Python
package.
"""

from bucket import staged
from exiting import dies_at_exit

APP = """
import os

class Folder:
    def __fspath__(self):
        linger()

def work():
    cellsync.Device.open(os.fspath(Folder()) if os.environ.get("CONTROL") else Folder(), dim=2)
"""

staged(lambda rig, _: dies_at_exit(APP, rig.dir))
