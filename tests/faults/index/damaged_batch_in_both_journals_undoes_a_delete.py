"""If both files of the journal lose the same batch, a deleted capture is searched again.

An offline tablet deletes a capture, and is killed. One bit then flips in each of the four copies of
that batch. docs/device-format.md admits that the delete is lost. The status does report damage, but
searches return the capture, also after the next sync.

Right: no answer has the capture. The copies differ in which bit has flipped, so a vote would mend
them. A refused open will do too.
"""

import os

import numpy as np
from bucket import staged
from rig import unit

vectors = unit(np.random.default_rng(11).normal(size=(110, 16)))


def main(rig, _):
    _node, tablet = rig.pair(vectors[:100])
    ids = tablet.add(vectors[100:])
    tablet.process.terminate()
    tablet.process.wait()
    tablet.start()
    tablet.call("POST", "/v1/delete", {"ids": ids[:1]})
    tablet.kill()
    key, copies = ids[0].split("/")[1].encode(), 0
    for file in rig.dir.glob("t/captures/@journal.?"):
        content = file.read_bytes()
        copies += content.count(key)
        for at in [] if os.environ.get("CONTROL") else range(copies - content.count(key), copies):
            content = content.replace(key, key[:at] + bytes([key[at] ^ 1]) + key[at + 1 :], 1)
        file.write_bytes(content)
    assert copies >= 2, "the delete is not in the journal"
    try:
        tablet.start()
    except RuntimeError as error:
        print(f"the tablet {error}")
        return 0
    answer, damage = tablet.search(vectors[100]), tablet.status()["damage"]
    is_back = ids[0] in [hit["id"] for hit in answer["hits"]]
    tablet.sync()
    tablet.settle()
    stays = ids[0] in tablet.ids(vectors[100])
    print(
        f"the deleted capture is returned: {is_back}, with complete: {answer['complete']};",
        f"after a sync: {stays}; damage: {damage}",
    )
    return is_back or stays


staged(main)
