"""A tablet's folder is put back without its indexes, as the app guide allows. Until upkeep has
indexed the captures again, each search reads all but 32 MiB of them from the log.

The script holds upkeep back, as a busy app would, and counts the bytes that a search reads.
It needs a C compiler.

Right: a search reads under a tenth of the captures. CONTROL=1 puts the whole folder back.
"""

import shutil
import subprocess
from pathlib import Path

from boots import close
from bucket import staged, vectors
from exact import CONTROL, cloud

CAPTURES, DIM = 12_000, 1024
# A thread that lowers its priority runs no further.
NO_UPKEEP = """
#include <unistd.h>
int setpriority(int kind, unsigned id, int niceness) { for (;;) pause(); }
"""


def bytes_read(tablet):
    return int(Path(f"/proc/{tablet.process.pid}/io").read_text().split()[1])


def main(rig, _):
    node, captures = cloud(rig, DIM, "cosine"), vectors(CAPTURES, DIM)
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    tablet = rig.tablet("t", node.url)
    # Whole numbers are quicker to send.
    ids = tablet.add((captures * 200).astype(int))
    if CONTROL:
        tablet.settle()
    close(tablet)
    if not CONTROL:
        shutil.rmtree(rig.dir / "t/index")
    compile_it = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", rig.dir / "idle.so"]
    subprocess.run(compile_it, input=NO_UPKEEP, text=True, check=True)
    tablet.prefix = ["env", f"LD_PRELOAD={rig.dir / 'idle.so'}"]
    tablet.start()
    before = bytes_read(tablet)
    assert tablet.ids(captures[0])[0] == ids[0]
    read = bytes_read(tablet) - before
    print(f"a search read {read / 1e6:.1f} MB, and the captures have {captures.nbytes / 1e6:.0f}")
    return read > captures.nbytes / 10


staged(main)
