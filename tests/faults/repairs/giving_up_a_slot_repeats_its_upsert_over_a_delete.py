"""The office upserts a record, and deletes it later. Both are published. A bit then flips in the
upsert's slot, and the operator follows "Give up a slot".

The restore says that the slot's writes are lost, though they were published, and the manual has
them repeated. No `leave out:` line names the id, so the deleted record returns to the tablet.

Right: the record stays deleted. With CONTROL=1 the upsert is not repeated.
"""

from boots import close
from bucket import attempt, node_on, staged, vectors
from manual import left_out
from steps import CONTROL


def main(rig, _):
    live = rig.dir / "live"
    node = node_on(rig, live)
    node.upsert("r", ["a"], vectors(1))
    tablet = rig.tablet("t", node.url)
    node.upsert("r", ["withdrawn"], vectors(1))
    slot = max((live / "regions/r/slots").iterdir())
    node.delete("r", ["withdrawn"]), node.upsert("r", ["b"], vectors(1))
    tablet.sync(60), close(node)
    data = bytearray(slot.read_bytes())
    data[30] ^= 1
    slot.write_bytes(data)

    code, said = attempt(rig, "restore", "--store", live, "--accept-loss")
    assert code == 0, said
    node.start()
    is_lost = f"lost the writes in its slot {int(slot.name)}," in said
    if is_lost and not CONTROL and not left_out(said):
        node.upsert("r", ["withdrawn"], vectors(1))
    tablet.sync(60)
    print(f"{said}\nthe tablet finds", found := tablet.ids(vectors(1)[0]))
    return "withdrawn" in found


staged(main)
