"""`cellsync import` stands still for ten minutes if a node behind a balancer freezes under a part.

A large body is now waited for while the URL answers checks of health. The balancer gives those to
the live node, so the part has the 600 s of a long request, in place of 120 s.

Right: the part is sent again within about 120 s, as it was before. With CONTROL=1 no node freezes.
It takes four minutes, so it is one to run by hand.
"""

import os
import time

import numpy as np
from bucket import attempt, last_line, staged, vectors
from link import UP, Link


def main(rig, _):
    first, second = rig.node(), rig.node()

    class Balancer(Link):
        """Gives new connections to the second node, once the first has frozen."""

        def _pace(self, way, size):
            super()._pace(way, size)
            if self.carried[UP] > 400_000 and self._port == first.port:
                self._port = second.port
                first.pause(not os.environ.get("CONTROL"))

    np.save(rig.dir / "all.npy", vectors(4000))
    began = time.monotonic()
    command = ["import", "--url", Balancer(first.port).url, "--region", "r", "all.npy"]
    status, text = attempt(rig, *command, limit_s=int(os.environ.get("LIMIT_S", "240")))
    print(f"status {status} after {time.monotonic() - began:.0f} s: {last_line(text)}")
    return status != 0


staged(main)
