"""An app that frees its device and then unloads the C library is left with a dead signal handler.

The app has its own handler of SIGBUS, for its own mapped files. It loads the library with dlopen,
uses a device on a worker thread, frees it, and calls dlclose. The header doesn't forbid that. The
library's handler stays installed, but its code is unmapped. The app's next SIGBUS then never
reaches the app's handler, and the process dies of SIGSEGV.

Right: a SIGBUS that isn't from the library's files goes to the handler that the process had
before. The library may stay loaded, as it does on Windows, or put that handler back.
With CONTROL=1 the app doesn't call dlclose.
"""

import os
import subprocess
from pathlib import Path

from bucket import staged

APP = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
static void *library;
static void own_handler(int signal) { _exit(0); }
static void *work(void *folder) {
    int (*open)(char *, char *, void *, void *, void **, char **) = dlsym(library, "cellsync_open");
    int (*add)(void *, float *, size_t, size_t, char *, char **) = dlsym(library, "cellsync_add");
    int (*search)(void *, float *, size_t, char *, char **) = dlsym(library, "cellsync_search");
    void (*release)(void *) = dlsym(library, "cellsync_device_free");
    static float values[3000 * 32];
    for (int at = 0; at < 3000 * 32; at++) values[at] = drand48() - 0.5;
    for (int round = 0; round < 2; round++) {
        void *device;
        if (open(folder, "{\"dim\": 32}", 0, 0, &device, 0)) exit(2);
        if (add(device, values, 3000, 32, 0, 0) || search(device, values, 32, 0, 0)) exit(2);
        usleep(300000);
        release(device);
    }
    return 0;
}
int main(int count, char **args) {
    signal(SIGBUS, own_handler);
    pthread_t worker;
    if (!(library = dlopen(args[1], RTLD_NOW))) return 2;
    if (pthread_create(&worker, 0, work, args[2])) return 2;
    pthread_join(worker, 0);
    sleep(2);
    if (!getenv("CONTROL")) dlclose(library);
    // A page past the end of one of the app's own files.
    volatile char *page = mmap(0, 4096, PROT_READ, MAP_SHARED, fileno(fopen("own", "w+")), 0);
    return page == MAP_FAILED ? 2 : 2 + 0 * *page;
}
"""


def main(rig, _):
    (rig.dir / "app.c").write_text(APP)
    subprocess.run(["gcc", "app.c", "-o", "app", "-ldl", "-lpthread"], cwd=rig.dir, check=True)
    command = [rig.dir / "app", Path(os.environ["CELLSYNC_C_LIB"]).absolute(), "tablet"]
    code = subprocess.run(command, cwd=rig.dir, timeout=100).returncode
    assert code != 2, "the app's set-up failed"
    print(
        f"the app ended with {code}, and its own handler never ran"
        if code
        else "the app's own handler got its SIGBUS"
    )
    return bool(code)


staged(main)
