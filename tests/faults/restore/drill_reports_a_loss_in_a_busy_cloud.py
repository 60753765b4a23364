"""A rehearsal beside a busy cloud says that the sound live store has lost writes, and stops.

restores.md: "Leave the live cloud running, and add --drill to step 3." The restore reads where a
live region's log ends, and only later what that region has published. If the cloud has logged and
published a write in between, the restore takes the log for cut short: "it has published slot 61,
but its log ends at 58. Give --accept-loss". Nothing is damaged. The bucket takes 20 ms a call.

Right: a drill on a sound store succeeds and reports no loss, however busy the cloud is.
"""

import os
import threading
import time

from bucket import attempt, last_line, node_on, staged, vectors

DRILLS = 4


def main(rig, bucket):
    node = node_on(rig, "s3://b/live")
    for at in range(300):
        node.upsert("r", [f"doc{at}"], vectors(1, seed=at))
    tablets = [rig.tablet(f"t{at}", node.url) for at in range(3)]
    rig.cli("backup", "--store", "s3://b/live", "s3://b/nightly")
    for drill in range(DRILLS):
        rig.cli("backup", "--store", "s3://b/nightly", f"s3://b/drill{drill}")
    bucket.hook = lambda call: time.sleep(0.02)
    stop = threading.Event()

    def work(tablet):
        for seed in range(1000):
            if stop.is_set():
                return
            tablet.add(vectors(1, seed=seed))
            tablet.sync(30)

    crews = [threading.Thread(target=work, args=[tablet], daemon=True) for tablet in tablets]
    for crew in crews:
        crew.start()
    time.sleep(10)
    if os.environ.get("CONTROL"):
        stop.set()
        for crew in crews:
            crew.join()
    refusals = []
    for drill in range(DRILLS):
        code, said = attempt(
            rig,
            "restore",
            "--store",
            f"s3://b/drill{drill}",
            "--lost-store",
            "s3://b/live",
            "--drill",
        )
        refusals += [last_line(said)] if code else []
    stop.set()
    for crew in crews:
        crew.join()
    bucket.hook = lambda call: None
    rig.cli("verify", "--store", "s3://b/live")
    print(f"{len(refusals)} of {DRILLS} drills on a sound store failed: {refusals[:1]}")
    return bool(refusals)


staged(main)
