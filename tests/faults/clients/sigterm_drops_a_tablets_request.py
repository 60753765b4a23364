"""On SIGTERM, `cellsync device` drops a request that takes over 3 s, with no answer.

A sync is under way while the node is slow for 5 s. The tablet gets SIGTERM, closes the connection
after 3 s, and exits with 0.

Right: on SIGTERM a server finishes the requests under way, so the sync gets an answer, if only a
503 or 504. With CONTROL=1 the node is slow for 1 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import staged, vectors
from rig import status_of


def main(rig, _):
    node, tablet = rig.pair(vectors(10))
    node.pause()
    with ThreadPoolExecutor() as pool:
        sync = pool.submit(status_of, lambda: tablet.sync(30))
        time.sleep(1)
        tablet.process.terminate()
        time.sleep(0 if os.environ.get("CONTROL") else 4)
        node.pause(False)
    code = tablet.process.wait(60)
    print(f"the sync got {sync.result() or 'no answer'}, and the tablet exited with {code}")
    return sync.result() == 0 or code != 0


staged(main)
