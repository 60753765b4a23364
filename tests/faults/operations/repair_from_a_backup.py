"""Loses or damages each object of a small store in turn, then all blobs, and repairs it.

The store has taken one more write since the backup, and has erased an object that the backup has.

Right: `verify --repair-from` passes, every record reads as before, and the object stays erased.
"""

import collections
import shutil

from bucket import attempt, last_line, node_on, staged, vectors
from rig import Refused


def main(rig, _):
    live, backup, sound = (rig.dir / name for name in ("live", "backup", "sound"))
    node = node_on(rig, live)
    node.upsert("r", ["a", "b"], vectors(2))
    good = node.call("GET", "/v1/regions/r")["version"]
    node.upsert("r", ["wrong"], vectors(1, seed=1))
    tablet = rig.tablet("t", node.url)
    captures = tablet.add(vectors(300, seed=2))
    tablet.sync(30)
    tablet.kill()
    node.call("POST", "/v1/regions/r/rollback", {"version": good})
    rig.cli("backup", "--store", live, backup)
    node.upsert("r", ["later"], vectors(1, seed=3))

    def answers():
        hits = node.call("POST", "/v1/regions/r/search", {"vector": vectors(1)[0], "k": 400})[
            "hits"
        ]
        return (
            sorted(hit["id"] for hit in hits),
            len(node.feed("r")),
            node.call("GET", "/v1/regions/r/records/a"),
        )

    right = answers()
    assert right[0] == sorted(["a", "b", "later", *captures])
    node.kill()
    shutil.copytree(live, sound)
    folders = ("control", "regions", "published", "uploads")
    names = sorted(
        it.relative_to(backup)
        for top in folders
        for it in (backup / top).rglob("*")
        if it.is_file()
    )
    names = [it for it in names if (sound / it).exists()]
    erased = next(backup.glob("published/r/blobs/*"))
    erased = shutil.copy(erased, erased.with_name(erased.name[::-1])).relative_to(backup)
    cases = [([it], harm) for it in names for harm in ("loss", "flip")]
    cases.append(([it for it in names if "blobs" in it.parts], "loss"))
    outcomes = collections.Counter()
    for harmed, harm in cases:
        shutil.rmtree(live)
        shutil.copytree(sound, live)
        for path in (live / name for name in harmed):
            data = bytearray(path.read_bytes())
            path.unlink()
            if harm == "flip":
                data[len(data) // 2] ^= 1
                path.write_bytes(data)
        was_seen = attempt(rig, "verify", "--store", live)[0] != 0
        status, said = attempt(rig, "verify", "--store", live, "--repair-from", backup)
        assert not (live / erased).exists()
        shutil.rmtree(node.args[node.args.index("--cache") + 1])
        try:
            node.start()
            is_right = answers() == right
        except (Refused, RuntimeError):
            is_right = False
        node.kill()
        outcomes["seen" if was_seen else "unseen", status == 0 and is_right] += 1
        if status or not is_right:
            print(harm, harmed[:2], is_right, last_line(said))
    print(len(names), "objects:", dict(outcomes))
    return any(not is_mended for _, is_mended in outcomes)


staged(main)
