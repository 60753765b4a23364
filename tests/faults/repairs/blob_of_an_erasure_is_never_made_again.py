"""One flipped bit in a blob that the fortnightly erasure has just written makes every tablet
download its region again, though the edition that the blob was copied from is still there.

A region gets 20,000 records by upserts, and one is deleted. After 14 days the erasure copies the
region, and a bit flips in the copy of its cells. A search in the cloud meets that. The node doesn't
try to make the blob again, because it is named like a part of an import. It gives the blob up, and
encodes the region anew.

Right: "A node that meets a damaged or missing blob makes it again from the previous edition and the
log, and tablets notice nothing" (docs/publishing.md). The tablet downloads under a tenth of the
region. With CONTROL=1 the bit flips just before the erasure, in the cells that a retrain wrote.
"""

import time

from bucket import staged, vectors
from link import DOWN, Link
from rig import status_of
from weeks import CONTROL, DAY, HOUR, fast_node, set_time

RECORDS = vectors(200, dim=128, seed=1).repeat(100, axis=0) + 0.7 * vectors(20_000, dim=128)


def main(rig, _):
    blobs = rig.dir / "store/published/r/blobs"
    node = fast_node(rig, rig.dir / "store")
    node.upsert("r", [f"id-{at}" for at in range(len(RECORDS))], RECORDS)
    node.delete("r", ["id-0"])
    rig.cli("retrain")

    def written_at(seconds):
        before = set(blobs.iterdir())
        set_time(rig, seconds)
        time.sleep(5)
        return sorted(set(blobs.iterdir()) - before)

    written = written_at(14 * DAY - 3 * HOUR)
    if not CONTROL:
        written = written_at(14 * DAY + 4 * HOUR)
    link = Link(node.port)
    tablet = rig.tablet("t", link.url)
    tablet.sync()
    whole = link.carried[DOWN]

    # The cells are written before the packs and the originals, which have the ids too.
    cells = next(blob for blob in written if blob.read_bytes().count(b"id-") > 10_000)
    data = bytearray(cells.read_bytes())
    data[len(data) // 2] ^= 4
    cells.write_bytes(data)
    node.process.terminate(), node.process.wait(), node.start()
    query, statuses = {"vector": RECORDS[1], "k": 1}, []
    while statuses[-1:] != [200] and len(statuses) < 60:
        statuses.append(status_of(lambda: node.call("POST", "/v1/regions/r/search", query)))
        time.sleep(1)
    assert statuses[-1] == 200, statuses
    time.sleep(7)
    tablet.sync()
    again = link.carried[DOWN] - whole
    print(*(line for line in node.log.read_text().splitlines() if "repair" in line), sep="\n")
    print(f"after one flipped bit the tablet downloaded {again:,} bytes, of a region of {whole:,}")
    return again > whole / 10


staged(main)
