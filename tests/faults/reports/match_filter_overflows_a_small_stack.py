"""A search with a `match` filter kills the app with SIGSEGV on a thread that has 128 KiB of stack.

That is musl's default for a thread, and a common size in thread pools. A search with no filter runs
on 40 KiB. One `match` needs about 144, and each level of `$or` about 24 more, so a filter within
the manual's limits also overflows 256 KiB. Neither the header nor the manual names a least size.

Right: the search answers, or returns an error. With CONTROL=1 the threads have 1 MiB.
"""

import json
import os
import subprocess
import sys

from bucket import staged

CONTROL = os.environ.get("CONTROL") == "1"
APP = """
import ctypes as C, json, os, random, resource, sys, threading, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
folder, kib, request = sys.argv[1:]
library = C.CDLL(os.environ["CELLSYNC_C_LIB"])
device, answer, size = C.c_void_p(), C.c_char_p(), C.c_size_t
options = b'{"dim": 16}'
assert library.cellsync_open(folder.encode(), options, None, None, C.byref(device), None) == 0
values = (C.c_float * 80000)(*(random.gauss(0, 1) for _ in range(80000)))
records = [{"payload": {"note": "oil leak", "bay": n % 20}} for n in range(5000)]
records = json.dumps({"records": records})
assert library.cellsync_add(device, values, size(5000), size(16), records.encode(), None) == 0
for _ in range(300):
    time.sleep(0.2)
    library.cellsync_status(device, C.byref(answer))
    if not json.loads(answer.value)["busy"]:
        break
threading.stack_size(int(kib) << 10)
arguments = (device, values, size(16), request.encode(), None)
search = threading.Thread(target=library.cellsync_search, args=arguments)
search.start()
search.join()
library.cellsync_device_free(device)
"""


def main(rig, _bucket):
    deep = match = {"note": {"match": "oil leak"}}
    for bay in range(6):
        deep = {"$or": [deep, {"bay": bay}]}
    ends = {}
    for name, kib, test in (
        ("no filter", 128, {}),
        ("one match", 128, match),
        ("six levels", 256, deep),
    ):
        kib = 1024 if CONTROL else kib
        command = [
            sys.executable,
            "-c",
            APP,
            rig.dir / name,
            str(kib),
            json.dumps({"filter": test}),
        ]
        ends[f"{name} on {kib} KiB"] = code = subprocess.run(command, timeout=100).returncode
        assert code <= 0, "the app failed before its search"
    print(f"the app ended with: {ends}")
    return any(ends.values())


staged(main)
