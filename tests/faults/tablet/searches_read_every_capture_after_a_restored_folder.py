"""A tablet has twelve days of captures. Its folder is put back as the app guide allows, from
`captures/` and `identity.*` alone. Until upkeep has indexed the captures again, each search reads
and projects all but 32 MiB of them from the log, and a search for words parses every payload too.
It takes over a hundred times as long as before. The default `keep_captures` is over three times as
many captures.

The cause: `Unloaded::visit` in crates/device/src/unloaded.rs, which keeps nothing between searches.
The verdict is a ratio of two times of one run, each the best of two searches.

Right: a search then takes at most 20 times as long as before, or 15 ms.
CONTROL=1 restarts the tablet with its whole folder.
"""

import os
import shutil
import time

from bucket import staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))
CAPTURES, DIM = int(os.environ.get("CAPTURES", 60_000)), 384


def best_ms(tablet, query, **more):
    return min(tablet.search(query, **more)["took_us"] for _ in range(2)) / 1000


def main(rig, _):
    node, captures = rig.node(), vectors(CAPTURES, DIM)
    node.call("PUT", "/v1/collection", {"dim": DIM})
    node.call("PUT", "/v1/regions/r", {"captures": "hold"})
    tablet = rig.tablet("t", node.url)
    for at in range(0, CAPTURES, 4000):
        records = [
            {"vector": vector, "payload": {"note": f"oil leak at bushing {at + row}"}}
            for row, vector in enumerate(captures[at : at + 4000])
        ]
        tablet.call("POST", "/v1/add", {"records": records})
    tablet.settle()
    before = best_ms(tablet, captures[0]), best_ms(tablet, captures[0], text="oil leak")

    tablet.kill()
    if not CONTROL:
        shutil.rmtree(rig.dir / "t" / "index")
    began = time.monotonic()
    tablet.start()
    opened_s = time.monotonic() - began
    after = best_ms(tablet, captures[0]), best_ms(tablet, captures[0], text="oil leak")
    assert tablet.status()["count"] == CAPTURES
    print(
        f"the open took {opened_s:.2f} s; a search went from {before[0]:.1f} to {after[0]:.1f} ms, "
        f"and one with words from {before[1]:.1f} to {after[1]:.1f} ms"
    )
    return any(late > max(20 * early, 15) for early, late in zip(before, after, strict=True))


staged(main)
