"""After a backup, the back office deletes four held captures, and rolls two of the deletes back.

Right: after `restore --lost-store`, the tablet and `promote` have just those two, as before it.
"""

from bucket import staged, vectors


def main(rig, _):
    store, lost, backup = (rig.dir / name for name in ("store", "lost", "backup"))
    node, tablet = rig.pair(vectors(20))
    rig.cli("region", "r", "--captures", "hold")
    ids = tablet.add(vectors(2, seed=1))
    tablet.sync()
    rig.cli("backup", "--store", store, backup)
    ids += tablet.add(vectors(2, seed=2))
    tablet.sync()

    def found():
        tablet.sync()
        return set(ids) & set(tablet.ids(vectors(1)[0], 100))

    deleted, spared = ids[::2], ids[1::2]
    node.delete("r", deleted)
    version = node.call("GET", "/v1/regions/r")["version"]
    node.delete("r", spared)
    rig.cli("rollback", "--region", "r", version)
    before = found()

    node.kill()
    store.rename(lost)
    rig.cli("backup", "--store", backup, store)
    rig.cli("restore", "--store", store, "--lost-store", lost)
    node.start()
    after = found()
    promoted = set(node.call("POST", "/v1/regions/r/promote", {"ids": ids})["promoted"])
    print(f"the tablet had {len(before)} and has {len(after)}; promote takes {len(promoted)}")
    return not before == after == promoted == set(spared)


staged(main)
