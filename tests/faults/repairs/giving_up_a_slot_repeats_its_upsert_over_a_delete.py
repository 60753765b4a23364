"""The office upserts two records, and deletes one later. A bit then flips in the upsert's slot, and
the operator follows "Give up a slot". That is played with the slot published, and with it not.

The restore said that the slot's writes were lost either way, and named no later one. The manual had
them repeated, so the deleted record returned to the tablet.

Right: that record stays deleted, and the other is there. With CONTROL=1 nothing is deleted.
"""

from boots import close
from bucket import attempt, node_on, staged, vectors
from manual import is_left_out
from steps import CONTROL

IDS = ["withdrawn", "wanted"]


def play(rig, name, awaits_publication):
    """Returns whether the slot was published, and what the tablet finds."""
    live = rig.dir / name
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet(f"{name}-tablet", node.url)
    tablet.sync(60), tablet.kill()
    records = [{"id": id_, "vector": vectors(1)[0]} for id_ in IDS]
    version = node.change("r", upsert=records)
    slot = max((live / "regions/r/slots").iterdir())
    CONTROL or node.delete("r", ["withdrawn"])
    node.upsert("r", ["b"], vectors(1))
    if awaits_publication:
        node.call("GET", "/v1/regions/r/records/b"), close(node)
    else:
        node.kill()
    data = bytearray(slot.read_bytes())
    data[30] ^= 1
    slot.write_bytes(data)

    code, said = attempt(rig, "restore", "--store", live, "--accept-loss")
    assert code == 0, said
    assert f"slot {int(slot.name)}," in said, said
    node.start()
    is_lost = "lost the writes" in said
    for record in records:
        if is_lost and not is_left_out(said, "r", record["id"], version):
            node.change("r", upsert=[record])
    tablet.start(), tablet.sync(60)
    print(f"{said}\nthe tablet finds", found := set(tablet.ids(vectors(1)[0])))
    tablet.kill(), node.kill()
    return not is_lost, found


def main(rig, _):
    right, seen = {"a", "b", *(IDS if CONTROL else IDS[1:])}, set()
    # The node publishes by itself every few seconds.
    for turn in range(12):
        is_published, found = play(rig, f"live{turn}", True not in seen)
        if found != right:
            return True
        seen.add(is_published)
        if len(seen) == 2:
            return False
    raise RuntimeError(f"whether the slot was published was always {seen}")


staged(main)
