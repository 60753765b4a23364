"""Plays each numbered procedure of docs/restores.md as it is printed, while two tablets capture,
correct and delete. The script must know every step, and runs its commands as they stand.

Since the backup, the office has imported, upserted, patched, promoted, deleted and rolled back, and
a tablet has corrected or deleted some of those records.

Right: afterwards the cloud and the tablets have the records that they had, with the tablets' later
writes, the feed has every held capture, and a revoked tablet is refused. With CONTROL=1 the
operator leaves no write out, so the script must exit with 1.
"""

import itertools
import json
import shutil
import threading
import time
from dataclasses import dataclass

from boots import PHOTO, close
from bucket import attempt, node_on, staged
from manual import is_left_out, procedures
from rig import reserve_port, status_of
from steps import CONTROL, lines

WITH, WITHOUT = "Restore with the old store", "Restore without the old store"
PUTTING_BACK = "Putting the lost objects back"


@dataclass
class Write:
    """A line of the office's own records."""

    kind: str
    id: str = ""
    payload: str = ""
    region: str = "r"
    version: int = 0
    """The version that it made. A rollback's `target` is the one that it went back to."""
    target: int = 0


class Worker(threading.Thread):
    """A tablet in use. `records` has what it has saved and not deleted."""

    def __init__(self, tablet, name):
        super().__init__(daemon=True)
        self.tablet, self.name, self.records, self.is_done = tablet, name, {}, threading.Event()

    def save(self, key, payload):
        self.remove(key)
        record = {"key": key, "vector": PHOTO, "payload": payload}
        self.tablet.call("POST", "/v1/add", {"records": [record]})
        self.records[f"{self.name}/{key}"] = payload

    def remove(self, key):
        if self.records.pop(id := f"{self.name}/{key}", None):
            self.tablet.call("POST", "/v1/delete", {"ids": [id]})

    def run(self):
        for turn in itertools.count():
            key = f"work-{turn % 23}"
            self.remove(key) if turn % 7 == 6 else self.save(key, f"turn {turn}")
            if self.is_done.wait(0.1):
                return


class Site:
    def __init__(self, rig, name):
        self.rig, self.dir, self.journal, self.printed = rig, rig.dir / name, [], ""
        self.dir.mkdir()
        self.places = {"s3://BUCKET/live": "live", "s3://OTHER/nightly": "nightly", "OLD": "old"}
        self.places |= {"s3://BUCKET/live-2": "live-2", "NEW": "live-2"}
        self.node = node_on(rig, self.dir / "live")
        self.public_port = self.node.port
        self.node.change("r", upsert=[{"id": "a", "vector": PHOTO, "payload": "a"}])
        rig.cli("region", "h", "--captures", "hold")
        self.stolen = rig.cli("enroll", "stolen", "--region", "r")
        self.t, self.u = (
            Worker(
                rig.tablet_on(
                    f"{name}-{it}", self.node.url, rig.cli("enroll", it, "--region", r), []
                ),
                it,
            )
            for it, r in ("tr", "uh")
        )
        for key in ("annotated", "corrected", "removed", "corrected-offline"):
            self.t.save(key, "first")
        self.u.save("promoted", "first")
        self.t.start(), self.u.start(), self.sync()
        rig.cli("backup", "--store", self.dir / "live", self.dir / "nightly")

    def sync(self):
        [it.tablet.sync(120) for it in (self.t, self.u)]

    def make(self, write):
        node, id = self.node, write.id
        record = {"id": id, "vector": PHOTO, "payload": write.payload}
        match write.kind:
            case "import":
                (file := self.dir / "row.jsonl").write_text(
                    json.dumps(record, default=lambda it: it.tolist())
                )
                return int(self.rig.cli("import", "--region", "r", file).split()[-1])
            case "upsert":
                return node.change("r", upsert=[record])
            case "patch":
                return node.change("r", patch=[{"id": id, "payload": write.payload}])
            case "delete":
                return node.change("r", delete=[id])
            case "rollback":
                return node.call("POST", "/v1/regions/r/rollback", {"version": write.target})[
                    "version"
                ]
            case "promote":
                return json.loads(self.rig.cli("promote", "--region", "h", id))["version"]
        self.rig.cli("revoke", id)
        return 0

    def write(self, *fields, **more):
        self.journal.append(write := Write(*fields, **more))
        write.version = self.make(write)
        return write.version

    def work_since_the_backup(self):
        """Returns the office's records of `r` as they must stay."""
        self.write("import", "imported", "row"), self.write("import", "imported-and-deleted", "row")
        self.write("upsert", "back", "first"), self.write("upsert", "deleted", "first")
        for key in ("annotated", "corrected", "removed", "corrected-offline"):
            self.write("patch" if key == "annotated" else "upsert", f"t/{key}", "with a note")
        [self.write("delete", id) for id in ("imported-and-deleted", "back", "deleted")]
        self.write("upsert", "back", "second"), self.write("patch", "a", "patched")
        self.write("promote", "u/promoted", region="h")
        good = self.write("upsert", "good", "kept")
        self.write("upsert", "good", "a mistake"), self.write("rollback", target=good)
        self.sync()
        self.t.save("corrected", "correction"), self.t.remove("removed"), self.sync()
        return {"a": "patched", "imported": "row", "back": "second", "good": "kept"}

    def start_nodes(self, store=None, port=None):
        node = self.node
        node.process.poll() is not None or close(node)
        node.port = port or node.port
        node.url = self.rig.env["CELLSYNC_URL"] = f"http://127.0.0.1:{node.port}"
        node.args[node.args.index("--listen") + 1] = f"127.0.0.1:{node.port}"
        if store:
            node.args[node.args.index("--store") + 1] = str(self.dir / store)
        node.start()

    def is_named(self, write):
        return is_left_out(self.printed, write.region, write.id, write.version)

    def repeat_dropped_writes(self):
        for write in self.journal:
            is_dropped = write.kind in ("upsert", "patch", "import", "promote")
            if is_dropped and (CONTROL or not self.is_named(write)):
                self.make(write)

    def awaits_tablets(self, write):
        return write.kind == "promote" or (write.kind in ("upsert", "patch") and "/" in write.id)

    def repeat_admin_writes(self):
        spans = [(it.target, it.version) for it in self.journal if it.kind == "rollback"]
        for write in self.journal:
            is_undone = write.region == "r" and any(a < write.version <= b for a, b in spans)
            if not (is_undone or self.awaits_tablets(write)):
                self.make(write)

    def repeat_kept_writes(self):
        self.sync()
        for write in filter(self.awaits_tablets, self.journal):
            [report] = lines(self.rig.cli("lookup", "--region", write.region, "--writes", write.id))
            if CONTROL or report["writes"][-1].get("payload") == "first":
                self.make(write)

    def copy_revocations(self):
        folder = self.dir / "live/revocations"
        self.has_copied_revocations = any(folder.glob("*"))
        if self.has_copied_revocations:
            shutil.copytree(folder, self.dir / "live-2/revocations")

    def repeat_logged_revocation(self):
        if not self.has_copied_revocations:
            self.rig.cli("revoke", "stolen")

    def check_result(self):
        assert self.rig.cli("verify").startswith("sound")
        assert "closed" not in self.rig.cli("status")

    def read_feeds(self):
        for region in "rh":
            cursor = self.node.call("GET", f"/v1/regions/{region}/captures?limit=10000")["next"]
            self.rig.cli("ack", "--region", region, cursor)

    def play(self, steps):
        def keep_tablets_away():
            self.node.port = reserve_port()

        def stop():
            close(self.node)
            self.t.save("corrected-offline", "correction")

        acts = {
            "Stop every node": stop,
            "Copy the backup to an empty prefix.": None,
            "Restore the copy.": None,
            "Keep the tablets away from the nodes": keep_tablets_away,
            "Copy the closed store's folder `revocations/` into `NEW`.": self.copy_revocations,
            "Start the nodes with `--store s3://BUCKET/live-2`.": lambda: self.start_nodes(
                "live-2"
            ),
            "Check the result.": self.check_result,
            "Repeat, in their order, your upserts, patches, imports and promotions since the "
            "backup. Leave out those that step 3 has named": self.repeat_dropped_writes,
            "Repeat your admin writes since the backup, in their order, but keep your promotions, "
            "and your upserts and patches of tablets' ids": self.repeat_admin_writes,
            "Let the tablets in.": lambda: self.start_nodes(port=self.public_port),
            "Once the tablets have synced, repeat the writes that you have kept. Leave out an id "
            "that you had deleted afterwards, or whose last write": self.repeat_kept_writes,
            "Look at `cellsync conflicts`.": lambda: self.rig.cli("conflicts", "--region", "r"),
            "Take steps 5, 8 and 9 of the previous section.": lambda: self.play(
                [procedures()[WITH][number - 1] for number in (5, 8, 9)]
            ),
            "Read and acknowledge each feed again": self.read_feeds,
            "Point your backup job at the new prefix.": lambda: self.rig.cli(
                "backup", "--store", self.dir / "live-2", self.dir / "nightly-2"
            ),
            "If `revocations/` was empty or gone": self.repeat_logged_revocation,
            "and start the nodes on `NEW`.": lambda: self.start_nodes("live-2"),
        }
        for step in steps:
            known = [act for words, act in acts.items() if words in step.text]
            assert known, f"the manual has a step that is not played: {step.text}"
            if stop in known:
                known.remove(stop), stop()
            for command in step.commands():
                words = [self.dir / self.places[it] if it in self.places else it for it in command]
                code, self.printed = attempt(self.rig, *words)
                assert code == 0, f"{command}: {self.printed}"
            [act() for act in known if act]

    def differences(self, office):
        time.sleep(1)
        for worker in (self.t, self.u):
            worker.is_done.set(), worker.join()
        self.sync(), self.sync()

        def found(server, path="/v1/search"):
            hits = server.call("POST", path, {"vector": PHOTO, "k": 200})["hits"]
            return {hit["id"]: hit["payload"] for hit in hits}

        shared = office | self.t.records | {"t/annotated": "with a note"}
        fed = {id for id, _ in self.node.feed("h")}
        status = status_of(
            lambda: self.node.call("POST", "/sync/v1/regions/r/poll", b"", self.stolen)
        )
        pairs = {
            "the cloud": (found(self.node, "/v1/regions/r/search"), shared),
            "t": (found(self.t.tablet), shared),
            "the promoted": (found(self.node, "/v1/regions/h/search"), {"u/promoted": "first"}),
            "u": (found(self.u.tablet), self.u.records),
            "the feed": (
                {id: id in fed for id in self.u.records},
                dict.fromkeys(self.u.records, True),
            ),
            "the revoked tablet": ({"status": status}, {"status": 401}),
        }
        [server.kill() for server in (self.node, self.t.tablet, self.u.tablet)]
        return {
            f"{where}, {id}": (got.get(id), right.get(id))
            for where, (got, right) in pairs.items()
            for id in got | right
            if got.get(id) != right.get(id)
        }


def go_back_and_revoke(site, node_runs):
    """The store goes back, and its lost objects are put back after a revocation.

    A node that runs meanwhile soon moves the revocation from its folder into the broken log.
    """
    live, old, snapshot = (site.dir / name for name in ("live", "old", "snapshot"))
    close(site.node), shutil.copytree(live, snapshot), site.start_nodes()
    office = site.work_since_the_backup()
    close(site.node), live.rename(old), snapshot.rename(live), site.start_nodes()
    assert "closed" in site.rig.cli("status")
    site.rig.cli("revoke", "stolen")
    node_runs or close(site.node)
    shutil.copytree(old, live, dirs_exist_ok=True)
    deadline = time.monotonic() + 15
    while node_runs and any(live.glob("revocations/*")) and time.monotonic() < deadline:
        time.sleep(0.2)
    return office


def main(rig, _):
    assert list(procedures()) == [WITH, WITHOUT, PUTTING_BACK]
    is_wrong = False
    plays = [(WITH, False), (WITHOUT, False), (PUTTING_BACK, False), (PUTTING_BACK, True)]
    for number, (title, node_runs) in enumerate(plays):
        site = Site(rig, f"site{number}")
        if title == PUTTING_BACK:
            office = go_back_and_revoke(site, node_runs)
        else:
            site.write("revoke", "stolen")
            office = site.work_since_the_backup()
        site.play(procedures()[title])
        assert title != PUTTING_BACK or node_runs or site.has_copied_revocations
        print(f"{title}: {(differences := site.differences(office)) or 'right'}")
        is_wrong |= bool(differences)
    return is_wrong


staged(main)
