"""One damaged slot at the start of a region's log stops a job that reads only the newest captures.

A job has read and acknowledged 300 captures, and keeps its cursor. A bit flips in the oldest kept
slot, which was published long ago. Five more captures come. The node serves them after the cursor,
but `captures --after` and `export --captures --after` fail, since they ask for the feed's end
without their cursor.

Right: both give the five captures. CONTROL=1 flips no bit.
"""

import os

from bucket import staged, vectors


def main(rig, _):
    node, tablet = rig.pair(vectors(100, 16))
    first = min((rig.dir / "store/regions/r/slots").glob("0*"))
    for number in range(300):
        tablet.add(vectors(1, 16, number))
        tablet.sync()
    cursor = rig.cli("export", "--region", "r", "--captures", rig.dir / "old.jsonl")
    node.call("POST", "/v1/regions/r/captures/ack", {"cursor": cursor})
    tablet.add(vectors(5, 16, 99))
    tablet.sync()
    node.kill()
    content = bytearray(first.read_bytes())
    content[len(content) // 2] ^= 0 if os.environ.get("CONTROL") else 4
    first.write_bytes(content)
    node.start()
    assert len(node.call("GET", f"/v1/regions/r/captures?after={cursor}")["captures"]) == 5
    failures, out = 0, rig.dir / "new.jsonl"
    for command in [["captures"], ["export", "--captures", out]]:
        try:
            printed = rig.cli(*command, "--region", "r", "--after", cursor)
            count = len((out.read_text() if out in command else printed).splitlines())
            print(f"{command[0]} gives {count} of 5 captures")
            failures += count != 5
        except RuntimeError as error:
            print(error)
            failures += 1
    return failures > 0


staged(main)
