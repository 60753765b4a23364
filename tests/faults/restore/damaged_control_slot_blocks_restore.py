"""One flipped bit in a backup's control log makes the backup impossible to restore.

The lost store has that slot sound, and `restore` has code to mend it. But both commands read the
control log before that: step 2 (`backup` to an empty prefix) fails, and so does step 3 on a plain
copy. A backup that lacks any slot before a log's last, also in a region, fails step 2 too. And a
damaged slot of the audit is never mended, so the restored store fails `verify`. The same bit in a
region's slot is mended.

Right: "a restore mends the backup's damaged objects from the lost store" (CHANGELOG.md), by the
steps of restores.md.
"""

import os
import shutil

from bucket import attempt, node_on, staged, vectors


def flip(path):
    data = bytearray(path.read_bytes())
    data[20] ^= 1
    path.write_bytes(data)


def main(rig, _):
    live, nightly = rig.dir / "live", rig.dir / "nightly"
    node = node_on(rig, live)
    for at in range(3):
        node.upsert("r", [f"doc{at}"], vectors(1, seed=at))
        rig.cli("enroll", f"t{at}", "--region", "r")
        rig.cli("audit")
    rig.cli("backup", "--store", live, nightly)
    rig.cli("revoke", "t0")
    node.kill()

    cases = [(flip, "control"), (os.unlink, "regions/r"), (flip, "audit")]
    if os.environ.get("CONTROL"):
        cases = [(flip, "regions/r")]
    failed = []
    for at, (harm, log) in enumerate(cases):
        damaged, new = rig.dir / f"nightly{at}", rig.dir / f"live{at}"
        shutil.copytree(nightly, damaged)
        harm(damaged / log / "slots" / f"{2:016}")
        steps = [
            ["backup", "--store", damaged, new],
            ["restore", "--store", new, "--lost-store", live],
            ["verify", "--store", new],
        ]
        for step in steps:
            code, said = attempt(rig, *step)
            if code:
                print(f"{harm.__name__} in {log}: {step[0]} exits {code}: {said.splitlines()[0]}")
                failed.append(f"{step[0]} after {harm.__name__} in {log}")
                if step[0] != "backup":
                    break
                shutil.rmtree(new, ignore_errors=True)
                shutil.copytree(damaged, new)
    print(f"with a sound lost store, these fail: {failed}")
    return bool(failed)


staged(main)
