"""Python's `Cloud` can never send a request whose body takes over 5 s on the link.

urllib3 sends the body under the timeout for connecting, `_CONNECT_S`, and a plain socket's
`sendall` counts that for the whole body. So on a sound link of 16 Mbit/s, each of the eight
attempts at an upsert of 6,000 records is broken off, whatever `timeout_s` is.

Right: the upsert succeeds. With CONTROL=1 the same records cross the same link in twelve calls. It
needs the Python package.
"""

import os

from bucket import staged, vectors
from link import Link

from cellsync import CloudError
from cellsync.cloud import Cloud

RECORDS = 6000


def main(rig, _):
    node, points = rig.node(), vectors(RECORDS, 384)
    link = Link(node.port)
    link.bytes_per_s = 2e6
    cloud, step = Cloud(link.url, node.key), 500 if os.environ.get("CONTROL") else RECORDS
    try:
        for at in range(0, RECORDS, step):
            cloud.upsert("r", map(str, range(at, at + step)), points[at : at + step])
    except CloudError as error:
        print(f"after {link.carried[0] / 1e6:.0f} MB: {error}")
        return True
    return cloud.region("r")["count"] != RECORDS


staged(main)
