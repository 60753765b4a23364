"""Holds a record of lives.py against the promises, and shows that each check can fail. usage:
order.py LOGS [TABLET]

With a tablet's name it prints that life. A write *beats* another only where the documents say
that it must.
A record may be any write that nothing has surely beaten.
"""

import copy
import sys
from collections import Counter, defaultdict
from types import SimpleNamespace

from model import INF, read

CHECKS = {
    "an unsent write holds": (1, 2, 25, 42),
    "no beaten write returns": (7, 25, 78, 118, 119, 120, 121, 148),
    "the last write stays": (45, 54, 61, 81, 118, 119, 121),
    "a held capture stays": (2, 42, 112),
    "a tablet has the cloud's records": (6, 27, 51),
    "fed at least once": (3, 36, 61, 81),
    "fed at most once": (4, 38, 119),
    "a retry changes nothing": (24,),
    "list, search and count agree": (17, 97),
    "promote takes no ended capture": (52, 77),
    "a lost write is counted": (122,),
    "the clock's lead is told": (122,),
    "a sync succeeds": (27, 28, 29, 36, 111),
    "nothing valid is refused": (9, 26, 39, 58, 62),
    "backups and restores work": (60, 80, 140, 141),
    "every region is searched": (105,),
    "no process ends by itself": (59,),
    "the lives ran whole": (),
}


class Life:
    """Goes through a tablet's steps. Times are their numbers."""

    def __init__(self, checker, steps):
        self.checker, self.modes = checker, dict(steps[0]["modes"])
        self.writes, self.folder, self.old = (
            [],
            set(),
            set(),
        )  # a folder is the times of the tablet's writes that it has
        self.regions, self.swapped = list(self.modes)[:1], -1
        self.firsts, self.cleared, self.overruled, self.is_alone = set(self.regions), {}, 0, True
        self.offset, self.attempted = 0, None
        # The regions and ids of the records whose receipts the folder may have.
        self.receipts, self.old_receipts = set(), set()
        for self.at, self.step in enumerate(steps):
            if "st" in self.step and self.step["op"] not in ("sync", "add", "retry"):
                where = [
                    region for region, id_, _ in self.step.get("had", ()) if id_ == self.step["id"]
                ]
                excuses = {
                    "rollback": 410,
                    "clear": 409,
                    "delete": where and self.regions[0] not in where and 400,
                }  # it only reads that region
                self.hold(
                    "nothing valid is refused",
                    self.step["st"] in (200, excuses.get(self.step["op"])),
                )
            if self.step.get("st", 200) == 200 or self.step["op"] in ("sync", "add", "retry"):
                getattr(self, self.step["op"], lambda **_: None)(**self.step)

    def hold(self, check, holds, why=""):
        self.checker.hold(check, holds, self.step, f"step {self.at}: {why}")

    def write(self, id_, uid, regions, **more):
        """`sent` is from when it may have been logged. `logged` is from when it surely was, for
        each region."""
        fields = {
            "sent": self.at,
            "logged": dict.fromkeys(regions, self.at),
            "local": False,
            "held": False,
            "undone": False,
        } | more
        self.writes.append(
            SimpleNamespace(at=self.at, step=self.step, id=id_, uid=uid, regions=regions, **fields)
        )
        self.is_alone &= fields["local"]

    def local(self, id_, uid, regions, **more):
        # Its clock counts on from the calendar at the open, or from what a survey has found.
        error = self.opened
        if self.attempted is not None:
            clocks = min(self.calendars), *self.checker.slowest(self.attempted, self.step["t1"])
            error = min(sorted(clocks)[1], INF if self.has_synced else self.opened)
        true_date = self.step["date"] - self.offset
        more |= {"date": true_date + error, "unsurveyed_date": true_date + self.opened}
        self.write(
            id_,
            uid,
            regions,
            local=True,
            sent=INF,
            logged={},
            knew=set(self.folder),
            overruled=self.overruled,
            **more,
        )
        self.folder.add(self.at)

    def mine(self):
        return [w for w in self.writes if w.at in self.folder]

    def of(self, region, id_):
        return [
            w for w in self.writes if region in w.regions and w.id in (id_, None) and w.sent < INF
        ]

    def beats(self, x, w, region):
        if x is w or region not in x.logged:
            return False
        if x.local and w.local:
            return w.at in x.knew or w.logged.get(region, INF) < x.at
        if x.local:
            # The back office's write has the name's highest logged time, which may be another
            # folder's later one.
            return w.at < x.sent and not any(
                o.local and x.at < o.at and o.sent < w.at and region in o.regions
                for o in self.writes
            )
        return w.logged.get(region, INF if w.local else w.at) < x.at

    def standing(self, region, id_):
        """A held capture makes no version, so it ends no record, and no other folder hears of
        it."""
        writes = [w for w in self.of(region, id_) if not w.undone]
        return [
            w for w in writes if not any(self.beats(x, w, region) for x in writes if not x.held)
        ]

    # The steps.

    def start(self, up, **_):
        self.hold("nothing valid is refused", up)
        self.opened, self.started, self.receipts_at_start = self.offset, self.at, set(self.receipts)
        self.attempted, self.has_synced = None, False  # since when this open has tried to sync

    def calendar(self, offset, **_):
        self.offset = offset
        if self.attempted is not None:
            self.calendars.append(offset)

    def snapshot(self, **_):
        self.old, self.old_receipts = set(self.folder), set(self.receipts)

    def put_back(self, op, **_):
        self.folder, self.swapped, self.is_alone = (
            set(self.old) if op == "put_back" else set(),
            self.at,
            False,
        )
        self.receipts = set(self.old_receipts) if op == "put_back" else set()

    erase = put_back

    def add(self, st, id, uid, region, had, complete=False, **_):
        is_taken = any(row[1] == id for row in had) or (
            not complete and any(w.id == id and w.uid for w in self.mine())
        )
        # Without its index, a folder answers by its receipts as it would by its records.
        is_taken |= not complete and any(id_ == id for _, id_ in self.receipts)
        self.hold(
            "a retry changes nothing",
            st == 409
            if any(row[:2] == [region, id] for row in had)
            else st == 200 or (st == 409 and is_taken),
        )
        if st == 200:
            self.local(id, uid, [region], held=self.modes[region] == "hold")

    def retry(self, st, id, uid, had, **_):
        self.hold(
            "a retry changes nothing",
            st == 200 or (st == 409 and any(row[1] == id and row[2] != uid for row in had)),
        )

    def delete(self, id, **_):
        self.local(id, None, list(self.modes))
        self.receipts -= {(region, id) for region in self.modes}

    def reassign(self, regions, **_):
        self.regions, self.firsts = regions, self.firsts | {regions[0]}

    def change_mode(self, region, mode, **_):
        self.modes[region] = mode

    def upsert(self, id, region, uid=None, **_):
        self.write(id, uid, [region])

    remove = upsert

    def promote(self, id, region, uid=None, **_):
        if uid:
            self.hold(
                "promote takes no ended capture",
                any(w.uid == uid and w.held for w in self.standing(region, id)),
            )
            self.write(id, uid, [region])

    def clear(self, region, **_):
        self.write(None, None, [region])
        self.cleared[region] = self.at

    def rollback(self, region, target, **_):
        for w in (
            w for w in self.writes if w.regions == [region] and w.step.get("version", 0) > target
        ):
            w.undone, w.logged = True, {}

    def restore(self, backup, **_):
        for w in (w for w in self.writes if not w.local and w.uid and w.step["t1"] > backup[0]):
            w.undone, w.logged = w.undone or w.step["t0"] > backup[1], {}

    def attempt(self, **_):
        if self.attempted is None:
            self.attempted, self.calendars = self.step["t0"], [self.offset]
        for w in (w for w in self.mine() if w.sent == INF):
            w.sent, w.firsts = self.at, self.firsts
        self.receipts |= {
            (region, id_)
            for region in self.regions
            for id_ in {w.id for w in self.writes}
            if any(w.uid and not w.held for w in self.standing(region, id_))
        }

    def look(self, has, found, count, status, date, **_):
        if not status["received_bytes"]:  # no node has answered this open
            self.receipts &= self.receipts_at_start
            for w in (w for w in self.mine() if w.at > self.started):
                w.date = w.unsurveyed_date
        self.hold(
            "list, search and count agree", has == found and len(has) == count == status["count"]
        )
        self.hold("nothing valid is refused", not status["refused"] and not status["damage"])
        self.hold(
            "a lost write is counted",
            not (self.is_alone and status["overruled_writes"]),
            "nobody else has written",
        )
        for w in {w.id: w for w in self.mine()}.values():
            if w.sent == INF:
                ended = {other.uid for other in self.mine() if other.id == w.id}
                holds = (
                    [w.id, w.uid] in [row[1:] for row in has]
                    if w.uid
                    else not any(row[2] in ended for row in has)
                )
                self.hold("an unsent write holds", holds, f"that of step {w.at}")
        if unsent := [w.date for w in self.mine() if w.sent == INF]:
            self.hold(
                "the clock's lead is told",
                status["clock_ahead_ms"] / 1000 >= max(unsent) - date - 5,
            )
        self.overruled = status["overruled_writes"]

    def sync(self, st, has=(), cloud=(), feeds=(), status=None, versions=None, **_):
        is_done = (
            st == 200
            and status["complete"]
            and not status["pending"]
            and sorted(status["versions"]) == sorted(self.regions)
        )
        self.hold("a sync succeeds", is_done)
        if st != 200:
            return
        self.has_synced = True
        self.receipts = {
            (region, id_)
            for region, id_ in self.receipts | {(region, id_) for region, id_, _ in cloud}
            if any(row[:2] == [region, id_] for row in has)
        }
        new = [w for w in self.mine() if not w.logged]
        for w in new:  # a delete that went up before a move need not follow it
            w.logged = dict.fromkeys(w.regions if w.uid else w.firsts, self.at)
        fed = Counter(uid for uids in feeds.values() for uid in uids)
        for w in (w for w in self.writes if w.local and w.uid):
            self.hold("fed at most once", fed[w.uid] <= 1, f"the add of step {w.at}")
            if w.logged and w.sent > self.cleared.get(w.regions[0], -1):
                self.hold(
                    "fed at least once", w.uid in feeds[w.regions[0]], f"the add of step {w.at}"
                )
        there, here = ({(region, id_): uid for region, id_, uid in rows} for rows in (cloud, has))
        for region, id_ in sorted(
            {(region, w.id) for w in self.writes if w.id for region in w.regions}
            | set(there)
            | set(here)
        ):
            standing, record, seen = (
                self.standing(region, id_),
                there.get((region, id_)),
                here.get((region, id_)),
            )
            may = {w.uid for w in standing if not w.held}
            may |= (
                set()
                if any(region in w.logged and not w.held for w in self.of(region, id_))
                else {None}
            )
            about = f"{id_} in {region} is {record} in the cloud and {seen} on the tablet"
            self.hold(
                "no beaten write returns" if record else "the last write stays",
                record in may,
                f"{about}; it should be of {may}",
            )
            if region not in self.regions:
                self.hold("a tablet has the cloud's records", not seen, about)
            elif status["versions"].get(region) == versions[region]:
                held = [w for w in standing if w.held and w.at in self.folder]
                is_ended = any(w.uid == seen and w.held for w in self.mine())
                self.hold(
                    "no beaten write returns" if is_ended else "a tablet has the cloud's records",
                    seen in (record, *(w.uid for w in held)),
                    about,
                )
                for w in (
                    w for w in held if w is [o for o in self.mine() if o.id == id_][-1]
                ):  # an add in any region overwrites it
                    if all(
                        self.beats(w, other, region)
                        for other in self.of(region, id_)
                        if other.uid != w.uid or other.undone
                    ):
                        self.hold(
                            "a held capture stays",
                            seen == w.uid
                            or any(o.uid == w.uid and not o.logged for o in self.writes),
                            f"{about}, not {w.uid}",
                        )
            last = [w for w in self.mine() if w.id == id_ and region in w.regions][-1:]
            for w in (
                w
                for w in last
                if any(w is one for one in new)
                and w.sent > self.swapped
                and not w.held
                and region in w.logged
            ):
                if record != w.uid and all(other.sent <= w.sent for other in self.of(region, id_)):
                    self.hold(
                        "a lost write is counted",
                        status["overruled_writes"] > w.overruled,
                        f"{about}, after step {w.at}",
                    )
        self.look(**self.step)


class Checker:
    def __init__(self, history):
        self.checked, self.violations, self.lives = Counter(), defaultdict(list), defaultdict(list)
        self.node_starts = [step for step in history if step["op"] == "node"]
        for step in sorted(history, key=lambda step: step["t1"]):
            step["op"] = op = "attempt" if step["op"] == "try" else step["op"]
            for name in (
                self.lives
                if op == "restore"
                else [step["who"]] * (op == "birth" or step["who"] in self.lives)
            ):
                self.lives[name].append(step)
            if op == "end":
                self.hold("no process ends by itself", step["code"] is None, step)
            elif op == "command":
                self.hold("backups and restores work", not step["failed"], step)
            elif op == "broken":
                self.hold("the lives ran whole", False, step, step["error"][-500:])
            elif op == "everywhere":
                heads = step["heads"].items()
                is_whole = len(step["hits"]) == min(1000, sum(head["count"] for _, head in heads))
                self.hold(
                    "every region is searched",
                    is_whole
                    and step["versions"] == {region: head["version"] for region, head in heads},
                    step,
                )
        self.hold(
            "the lives ran whole",
            any(step["op"] == "done" for step in history),
            history[0],
            "it didn't get to its end",
        )
        for steps in self.lives.values():
            Life(self, steps)

    def slowest(self, since, until):
        """The lowest errors that the store's time and any node's calendar can have had then. The
        former begins as the first node's calendar, and may have stood still ever since."""
        starts = [step for step in self.node_starts if step["t1"] <= until]
        running = {step["who"]: step["offset"] for step in starts if step["t1"] < since}
        later = [step["offset"] for step in starts if step["t1"] >= since]
        return starts[0]["offset"] - (until - starts[0]["t1"]), min([*running.values(), *later])

    def hold(self, check, holds, step, why=""):
        self.checked[check] += 1
        if not holds:
            self.violations[check].append((step, why))


def cases():
    """Yields a check, and a way to falsify every step of one kind, as a faulty product would
    have."""
    yield "an unsent write holds", "look", lambda s: s.update(has=[])
    yield (
        "no beaten write returns",
        "sync",
        lambda s: s.update(cloud=[[region, id_, 1] for region, id_, _ in s["cloud"]]),
    )
    yield "the last write stays", "sync", lambda s: s.update(cloud=[])
    yield (
        "a held capture stays",
        "sync",
        lambda s: s.update(has=[row for row in s["has"] if row in s["cloud"]]),
    )
    yield (
        "a tablet has the cloud's records",
        "sync",
        lambda s: s.update(has=[row for row in s["has"] if row not in s["cloud"]]),
    )
    yield (
        "fed at least once",
        "sync",
        lambda s: [uids.pop() for uids in s["feeds"].values() if uids],
    )
    yield (
        "fed at most once",
        "sync",
        lambda s: [uids.extend(uids[:1]) for uids in s["feeds"].values()],
    )
    yield "a retry changes nothing", "retry", lambda s: s.update(st=409)
    yield "a retry changes nothing", "add", lambda s: s["complete"] or s.update(st=409)
    yield "list, search and count agree", "look", lambda s: s.update(count=s["count"] + 1)
    yield "promote takes no ended capture", "promote", lambda s: s.update(uid=1)
    yield "a lost write is counted", "sync", lambda s: s["status"].update(overruled_writes=1)
    yield "a lost write is counted", "sync", lambda s: s.update(cloud=[])
    yield "the clock's lead is told", "look", lambda s: s["status"].update(clock_ahead_ms=0)
    yield "a sync succeeds", "sync", lambda s: s["status"].update(pending=1)
    yield "nothing valid is refused", "delete", lambda s: s.update(st=500)
    yield "backups and restores work", "command", lambda s: s.update(failed="damage")
    yield "every region is searched", "everywhere", lambda s: s["versions"].popitem()
    yield "no process ends by itself", "end", lambda s: s.update(code=101)
    yield "the lives ran whole", "done", lambda s: s.update(op="stopped")


def main(logs, name=None):
    checker = Checker(history := read(logs))
    if name:
        for at, step in enumerate(checker.lives[name]):
            short = step | {
                f: step["status"][f]
                for f in ("regions", "pending", "overruled_writes")
                if "status" in step
            }
            if step["op"] not in ("end", "start", "set"):
                print(
                    at,
                    *(
                        f"{k}={v}" if k != "op" else v
                        for k, v in short.items()
                        if k not in ["who", "t0", "t1", "status", "found", "count", "had", "date"]
                    ),
                )
        return 0
    for check, promises in CHECKS.items():
        broken = {step["who"] for step, _ in checker.violations.get(check, ())}
        verdict = (
            f"{len(broken)} BROKEN" if broken else "held" if checker.checked[check] else "not tried"
        )
        print(
            f"{check:32} {checker.checked[check]:>9} {verdict:12} {' '.join(f'P{n}' for n in promises)}"  # noqa: E501
        )
    print(f"\n{dict(Counter(step.get('what', step['op']) for step in history).most_common())}\n")
    firsts = {}
    for check, step, why in sorted(
        ((c, *found) for c in checker.violations for found in checker.violations[c]),
        key=lambda v: v[1]["t1"],
    ):
        if (
            firsts.setdefault(
                (check, step["who"] if step["who"] in checker.lives else step["t1"]), why
            )
            is why
        ):  # a life's later ones follow from it
            print(
                f"BROKEN ({check}): {step['op']} of {step['who']}, {why}",
                str(step.get("error", step.get("failed", "")))[:300],
            )
    missed = []
    for check, op, falsify in cases():
        doctored = [copy.deepcopy(step) if step["op"] == op else step for step in history]
        [falsify(step) for step in doctored if step["op"] == op and step.get("st", 200) == 200]
        missed += [check] * (
            len(Checker(doctored).violations[check]) <= len(checker.violations.get(check, ()))
        )
    untried = sorted(set(CHECKS) - {check for check, _, _ in cases()})
    print(
        f"\ndoctor: {len(list(cases()))} cases for {len(CHECKS)} checks; missed: {missed}; no case for: {untried}"  # noqa: E501
    )
    return 1 if checker.violations else 2 if missed or untried else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if 1 < len(sys.argv) < 4 else __doc__)
