"""The link cuts a photo's upload. The tablet's `last_error` says that "the reply is not the
cloud's", as for a login page, though no reply has come.

Right: the error doesn't blame a reply. CONTROL=1 cuts nothing.
"""

import os
import time

from bucket import staged
from link import UP, Link
from rig import status_of
from steps import CONTROL, cloud_with_files, save, sync_files


class CutsUploads(Link):
    def _pace(self, way, size):
        super()._pace(way, size)
        if not CONTROL and way == UP and self.carried[UP] > 20_000 * (self.cuts + 1):
            self.cuts += 1
            raise ConnectionResetError


def main(rig, _):
    link = CutsUploads(cloud_with_files(rig).port)
    tablet = rig.tablet("t", link.url)
    tablet.sync(), save(tablet, os.urandom(60_000))
    deadline = time.monotonic() + 120
    while status_of(lambda: sync_files(tablet, 8)) != 200 and link.cuts < 2:
        assert time.monotonic() < deadline, "the upload never began"
    assert CONTROL or link.cuts
    print(error := tablet.status()["last_error"])
    return "not the cloud's" in str(error)


staged(main)
