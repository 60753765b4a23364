"""An app that has floating-point traps on is killed with SIGFPE by the library's own threads.

Free Pascal and older Delphi turn these traps on by default, and C programs do with
`feenableexcept`. The library's threads inherit them, and its arithmetic raises them on ordinary
vectors. Small trials pass. With a few hundred records a background thread dies, where the app can
catch nothing. Neither the header nor the manual says that traps must be off.

Right: the library masks the traps on its threads and within its calls, or refuses to open. With
CONTROL=1 the app leaves the traps off.
"""

import os
import subprocess
from pathlib import Path

from bucket import staged

CONTROL = os.environ.get("CONTROL") == "1"
APP = r"""
#define _GNU_SOURCE
#include <fenv.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
int cellsync_open(const char *, const char *, void *, void *, void **, char **);
int cellsync_add(void *, const float *, size_t, size_t, const char *, char **);
int cellsync_search(void *, const float *, size_t, const char *, char **);
void cellsync_device_free(void *);
static float values[5000 * 32];
int main(int count, char **args) {
    void *device;
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    setbuf(stdout, NULL);
    for (int at = 0; at < 5000 * 32; at++) values[at] = drand48() - 0.5;
    if (count > 2 && feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW) < 0) return 2;
    if (cellsync_open(args[1], "{\"dim\": 32}", NULL, NULL, &device, NULL))
        return puts("refused"), count > 2 ? 0 : 2;
    for (int saved = 0; saved < 5000; usleep(50000)) {
        if (cellsync_add(device, values + saved * 32, 100, 32, NULL, NULL)) return 2;
        if (cellsync_search(device, values, 32, NULL, NULL)) return 2;
        printf("%d records\n", saved += 100);
    }
    sleep(2);
    cellsync_device_free(device);
}
"""


def main(rig, _bucket):
    library = Path(os.environ["CELLSYNC_C_LIB"]).absolute()
    (rig.dir / "app.c").write_text(APP)
    build = ["gcc", "app.c", library, f"-Wl,-rpath,{library.parent}", "-lm", "-o", "app"]
    subprocess.run(build, cwd=rig.dir, check=True)
    command = [rig.dir / "app", rig.dir / "index", *([] if CONTROL else ["traps"])]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.returncode <= 0, "the app couldn't set the traps, or a call failed"
    print(f"the app ended with {done.returncode}, after {done.stdout.splitlines()[-1:]}")
    return done.returncode != 0


staged(main)
