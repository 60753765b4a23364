"""A record t/pole says "draft". The replacement of its tablet captures that key again before its
first sync, as "final", and the region holds that correction for review. The office then deletes the
drafts by a filter. The command counts one record, and also ends the correction, which doesn't match
and which nobody has reviewed. It leaves its tablet, and can't be promoted. No call races another.

Right: a filter never touches a held capture, so the correction stays held. The command may also
skip that id, or refuse.
"""

from bucket import attempt, staged
from file_steps import CONTROL, cloud, lines, vectors


def capture(tablet, state):
    record = {"key": "pole", "vector": vectors(1, seed=len(state))[0], "payload": {"state": state}}
    tablet.call("POST", "/v1/add", {"records": [record]})
    tablet.sync()


def main(rig, _):
    node = cloud(rig, north="hold")
    capture(rig.tablet("t", node.url, "north"), "draft")
    rig.cli("promote", "--region", "north", "t/pole")
    token = rig.cli("enroll", "t", "--region", "north", "--replace")
    replacement = rig.tablet_on("replacement", node.url, token, ["--manual-sync"])
    capture(replacement, "final")

    def look_up():
        return lines(rig.cli("lookup", "--region", "north", "t/pole"))[0]

    assert (look_up()["state"], look_up()["payload"]) == ("held", {"state": "final"})

    which = '{"state": "%s"}' % ("void" if CONTROL else "draft")
    print(attempt(rig, "delete", "--region", "north", "--filter", which, "--yes")[1])
    replacement.sync()
    found = "t/pole" in replacement.ids(vectors(1, seed=5)[0], 100)
    print(f"the correction is {look_up()['state']} in the cloud, and its tablet finds it: {found}")
    return look_up()["state"] != "held" or not found


staged(main)
