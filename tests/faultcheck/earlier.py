"""Opens copies of each earlier release's folders, stores, backups and bundles with the command.

usage: earlier.py, with tests/faults/lib on PYTHONPATH

It prints a line for each release. crates/frozen/src/story.rs says what the files hold.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path

from bucket import attempt, node_on
from rig import Refused, Rig

FROZEN = Path(__file__).resolve().parents[2] / "crates/frozen"
CONFIRMED, PENDING = range(3000, 3048), range(3100, 3140)
ON_TABLET = {*range(120), *range(2000, 2030), *CONFIRMED, *PENDING} - {3000, 3003, 3100}
IN_CLOUD = {*range(10, 120), *range(1100, 1120), *range(2000, 2030), *range(2100, 2200)}
IN_CLOUD |= {*range(2500, 2505), 3001}
SYNCED = (ON_TABLET | IN_CLOUD) - {*range(10), 3002}
CAPTURED_TWICE = ("reviewed", "tablet/3001")  # once by the tablet, and once by its replacement


def number_of(record):
    """The number in its payload, or its id if it has none."""
    return (record.get("payload") or {}).get("n", record["id"])


class Opening:
    def __init__(self, rig, frozen, tried, broken):
        self.rig, self.frozen, self.tried, self.broken = rig, frozen, tried, broken
        rig.env["CELLSYNC_ADMIN_KEY"] = "the-public-key-of-these-fixtures"

    def hold(self, what, got, wanted):
        self.tried.append(what)
        if got != wanted:
            self.broken.append(f"{self.frozen.relative_to(FROZEN)}, {what}: {str(got)[:400]}")

    def copy(self, name):
        """A node would wait for the node of a frozen heartbeat, and call its made-up address."""
        to = self.rig.dir / f"{name}{len(self.tried)}"
        return shutil.copytree(self.frozen / name, to, ignore=shutil.ignore_patterns("nodes"))

    def command(self, *args):
        status, said = attempt(self.rig, *args, limit_s=300)
        self.hold(f"{args[0]} of {Path(args[-1]).name}", said if status != 0 else "", "")

    def tablet(self, folder, name, url, *flags):
        token = (self.frozen / f"{name}.token").read_text()
        return self.rig.tablet_on(folder.name, url, token, ["--manual-sync", *flags])

    def numbers(self, tablet):
        records = tablet.call("POST", "/v1/list", {"limit": 10_000})["records"]
        status = tablet.status()
        self.hold("the count", (status["count"], status["damage"]), (len(records), []))
        return set(map(number_of, records))

    def exported(self, node):
        """Each region's records, which the tablets of that region must have too."""
        found = {}
        for region in node.call("GET", "/v1/status")["regions"]:
            name, path = region["name"], self.rig.dir / "export.jsonl"
            self.rig.cli("export", "--region", name, path)
            rows = map(json.loads, path.read_text().splitlines())
            found[name] = set(map(number_of, rows))
        return found

    def serve(self, store):
        """Every folder syncs with the store, and sends each of its pending captures once."""
        node = node_on(self.rig, store)
        is_main = self.frozen.parent == FROZEN
        if is_main:
            self.hold("the records", set().union(*self.exported(node).values()), IN_CLOUD)
        for name in ("tablet", "newcomer"):
            if not (self.frozen / name).exists():
                continue
            self.command("verify", folder := self.copy(name))
            tablet = self.tablet(folder, name, node.url)
            before = self.numbers(tablet)
            pending = tablet.call("POST", "/v1/list", {"pending": True, "limit": 10_000})["records"]
            self.hold("the sync", tablet.sync(120)["pending"], 0)
            after, regions = self.numbers(tablet), self.exported(node)
            fed = [id_ for region in regions for id_, _ in node.feed(region)]
            counts = {record["id"]: fed.count(record["id"]) for record in pending}
            due = {id_: 1 + ((self.frozen.name, id_) == CAPTURED_TWICE) for id_ in counts}
            self.hold("pending captures", counts, due)
            missing = set().union(*(regions[r] for r in tablet.status()["versions"])) - after
            self.hold("the cloud's records", missing, set())
            if is_main:
                self.hold("the folder", (before, after), (ON_TABLET, SYNCED))
                self.hold("the feed", fed, [f"tablet/{n}" for n in (*CONFIRMED, *PENDING)])
            tablet.kill(), self.command("verify", folder)
        if is_main:
            self.alone(node)
        node.process.terminate(), node.process.wait()
        self.command("verify", "--store", store)

    def alone(self, node):
        """Bundles, and the folders of other clouds, which are never synced."""
        for name, count in (("paged", 1030), ("calibrated", 6000)):
            if (self.frozen / name).exists():
                self.command("verify", folder := self.copy(name))
                tablet = self.tablet(folder, name, node.url)
                self.hold(name, self.numbers(tablet), set(range(count)))
                tablet.settle()
                found = [tablet.call("POST", "/v1/search", {"like": {"id": "7"}})["complete"]]
                self.hold(
                    f"{name} after upkeep", (found, len(self.numbers(tablet))), ([True], count)
                )
        for bundle, count in (("north", 120), ("cosine", 16), ("l2", 16), ("dot", 16)):
            name, folder = "tablet" if bundle == "north" else bundle, self.rig.dir / bundle
            tablet = self.tablet(folder, name, node.url, "--seed", self.frozen / f"{bundle}.bundle")
            self.hold(f"{bundle}.bundle", self.numbers(tablet), set(range(count)))

    def restore(self):
        """The backup is copied and restored as the manual says, and then serves."""
        self.command("verify", "--store", backup := self.copy("backup"))
        self.command("backup", "--store", backup, copy := self.rig.dir / "restored")
        has_lost = (self.frozen / "lost").exists()
        how = ["--lost-store", self.copy("lost")] if has_lost else ["--accept-loss"]
        self.command("restore", "--store", copy, *how)
        self.hold(
            "the restored records", any(self.exported(node_on(self.rig, copy)).values()), True
        )
        self.command("verify", "--store", copy)

    def play(self):
        self.command("verify", "--store", store := self.copy("store"))
        self.serve(store)
        if (self.frozen / "backup").exists():
            self.restore()


def main():
    failed = False
    for release in sorted(store.parent for store in FROZEN.glob("*/store")):
        tried, broken = [], []
        for store in [release / "store", *sorted(release.glob("*/store"))]:
            with Rig() as rig:
                try:
                    Opening(rig, store.parent, tried, broken).play()
                except (Refused, RuntimeError) as error:
                    broken.append(f"{store.parent.relative_to(FROZEN)}: {error}")
        print(f"{release.name}: {len(tried)} checks, {len(broken)} broken", flush=True)
        [print("BROKEN", line) for line in broken]
        failed |= bool(broken)
    return failed


if __name__ == "__main__":
    if "--alone" not in sys.argv:  # the files name a made-up host, so only loopback is left
        alone = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
        sys.exit(subprocess.run([*alone, sys.executable, __file__, "--alone"]).returncode)
    sys.exit(main())
