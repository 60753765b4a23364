"""The C library refuses a capture whose payload HTTP takes, since it counts escapes and white
space.

.NET's and Python's JSON writers escape all but ASCII by default. A note of 800 Cyrillic letters has
1,611 bytes in the form to which the limit of 4,096 applies. `cellsync_add` counts 4,812.

Right: the same JSON is taken by both interfaces. With CONTROL=1 the letters are not escaped.
"""

import ctypes
import json
import os

from bucket import staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    _, tablet = rig.pair(vectors(20))
    vector, record = vectors(1, seed=1)[0], {"payload": {"note": "\u0436" * 800}}
    body = json.dumps({"records": [record | {"vector": vector.tolist()}]}, ensure_ascii=not CONTROL)
    tablet.call("POST", "/v1/add", body.encode())
    library, device, answer = (
        ctypes.CDLL(os.environ["CELLSYNC_C_LIB"]),
        ctypes.c_void_p(),
        ctypes.c_char_p(),
    )
    folder, out, size = bytes(rig.dir / "c"), ctypes.byref(answer), ctypes.c_size_t
    assert (
        library.cellsync_open(folder, b'{"dim": 32}', None, None, ctypes.byref(device), out) == 0
    ), answer.value
    request = json.dumps({"records": [record]}, ensure_ascii=not CONTROL).encode()
    code = library.cellsync_add(
        device, ctypes.c_void_p(vector.ctypes.data), size(1), size(32), request, out
    )
    library.cellsync_device_free(device)
    print(f"HTTP took it, and C gives code {code}: {answer.value.decode()}")
    return code != 0


staged(main)
