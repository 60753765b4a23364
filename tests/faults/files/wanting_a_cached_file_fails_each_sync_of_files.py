"""A depot has copied a manual into a tablet's cache, and the cloud has no store of files. The app
wants the manual, as it does for each hit that it shows, and then syncs with files.

Nothing is lacking or unsent, but every such sync fails from then on, and the fleet's status calls
the tablet failing. Release 0.5.0 had nothing to ask for, and succeeded.

Right: the sync succeeds. With CONTROL=1 the app doesn't want the manual.
"""

from blake3 import blake3
from bucket import staged, vectors
from rig import status_of
from steps import CONTROL, read, sync_files


def main(rig, _):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    tablet, name = rig.tablet("t", node.url), blake3(b"a manual").hexdigest()
    tablet.sync()
    (rig.dir / "t/files/cache").mkdir(parents=True, exist_ok=True)
    (rig.dir / "t/files/cache" / name).write_bytes(b"a manual")
    assert read(tablet, f"/v1/files/{name}") == b"a manual"
    CONTROL or tablet.call("POST", "/v1/files/want", {"names": [name]})
    answers = [status_of(lambda: sync_files(tablet, 20))]
    tablet.restart()
    answers.append(status_of(lambda: sync_files(tablet, 20)))
    status = tablet.status()
    print(f"syncs got {answers}, with {status['wanted_files']} wanted: {status['last_error']}")
    return answers != [200, 200]


staged(main)
