"""`captures`, `search` and `count` pass a tablet's terminal control characters to the operator's
terminal.

A capture's payload has U+009B and U+009D, the one-character forms of ESC [ and ESC ]. Terminals
that take C1 controls in UTF-8 obey them. JSON doesn't require them to be escaped, and the three
commands write them raw to a terminal, though `status` and `audit` blank them.

Right: on a terminal they are printed as \\u009b and \\u009d, which is the same JSON.
"""

import contextlib
import json
import os
import pty
import subprocess

import numpy as np
from bucket import staged
from rig import binary, status_of, unit

NOTE = "oil leak" if os.environ.get("CONTROL") else "oil leak \u009b2J\u009d0;title\u009c"


def on_terminal(args: list[str], env: dict) -> str:
    screen, terminal = pty.openpty()
    process = subprocess.Popen(
        [binary(), *args], env=env, stdout=terminal, stderr=subprocess.DEVNULL
    )
    os.close(terminal)
    shown = b""
    with contextlib.suppress(OSError):
        while more := os.read(screen, 1 << 16):
            shown += more
    os.close(screen)
    assert process.wait() == 0, args
    return shown.decode()


def main(rig, _bucket) -> bool:
    vectors = unit(np.random.default_rng(1).standard_normal((20, 8)))
    _, tablet = rig.pair(vectors)
    status_of(lambda: tablet.add(vectors[:1], payload={"note": NOTE}))
    tablet.sync()
    commands = [
        ["captures", "--region", "r"],
        ["search", "--vector", json.dumps(vectors[0].tolist())],
        ["count", "--device", tablet.url, "--by", "note"],
    ]
    env = rig.env | {"CELLSYNC_LOCAL_KEY": tablet.key}
    raw = [
        args[0] for args in commands if any("\x80" <= c <= "\x9f" for c in on_terminal(args, env))
    ]
    print(f"commands that wrote control characters to the terminal: {raw}")
    return bool(raw)


staged(main)
