"""The disk refuses to read both files of a tablet's journal. The open fails, so the region can't be
searched either, though its index is whole. Needs a C compiler.

Right: the tablet opens and finds the region's records, and not the capture that it had deleted.
CONTROL=1 refuses only one of the files.
"""

import subprocess

from boots import add, close, delete, found
from bucket import staged, vectors
from steps import CONTROL

# A read fails if its file's path has the text in BAD.
BAD_SECTORS = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t count, off_t at) {
    char link[32], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("BAD")))
        return errno = EIO, -1;
    return syscall(SYS_pread64, file, bytes, count, at);
}
"""


def main(rig, _):
    library, bad = rig.dir / "bad.so", "@journal.a" if CONTROL else "@journal."
    compile_it = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compile_it, input=BAD_SECTORS, text=True, check=True)
    _, tablet = rig.pair(vectors(10))
    add(tablet, "k", "deleted"), delete(tablet, "k"), close(tablet)
    assert any((rig.dir / "t/captures").glob(f"{bad}*"))
    tablet.prefix = ["env", f"LD_PRELOAD={library}", f"BAD={bad}"]
    try:
        tablet.start()
    except RuntimeError as failure:
        print(failure)
        assert "journal" in str(failure), "it failed for another reason"
        return True
    return set(found(tablet)) != {str(row) for row in range(10)}


staged(main)
