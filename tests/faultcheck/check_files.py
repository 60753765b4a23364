"""Holds a record of files.py against docs/files.md and docs/reviewing.md, and then falsifies it
for each check, which must notice. usage: check_files.py LOGS

Exit 1 is a broken promise, and exit 2 a check that missed its case.
"""

import sys
from collections import Counter, defaultdict
from functools import cache

from model import INF, read

BATCH, SHARING, SLACK_BYTES = 12, "north", 256 << 10


def earliest(pairs):
    times = defaultdict(lambda: INF)
    for key, time in pairs:
        times[key] = min(times[key], time)
    return times


def states_after(state, kind, says):
    """What a call may make of a file. It is nothing if the call's answer doesn't fit the state."""
    is_live = state in ("old", "held", "shared")
    truth, states = {
        "put": (None, ["shared"]),
        "upload": (state != "deleted", [state if state in ("deleted", "shared") else "held"]),
        "share": (is_live, ["shared" if is_live else state]),
        "delete": (None, ["deleted"]),
        # It spares a file whose renewal has only begun.
        "expire": (None, [state, "expired"] if state == "old" else [state]),
        "get": (is_live, [state]),
        "piece": (state == "shared", [state]),
    }[kind]
    return states if says in (None, truth) else []


@cache
def has_an_order(calls, state="old"):
    """A call with no answer may take effect at any later time, or never."""
    first_answer = min((t1 for _, _, t1, _ in calls if t1 is not None), default=None)
    return first_answer is None or any(
        has_an_order(calls[:at] + calls[at + 1 :], after)
        for at, (kind, t0, _, says) in enumerate(calls)
        if t0 <= first_answer
        for after in states_after(state, kind, says)
    )


class Checker:
    def __init__(self, history):
        self.of, self.checked, self.broken = defaultdict(list), Counter(), defaultdict(list)
        for call in history:
            self.of[call["op"]].append(call)
        self.zero = history[0]["t0"]
        self.tablets = {call["who"]: call["settings"] for call in self.of["tablet"]}
        self.puts = {call["name"]: call for call in self.of["put"]}
        self.saved = {c["name"]: c for c in self.good("put") if c["who"] != "cloud"}
        self.homes = {name: self.regions_of(call) for name, call in self.puts.items()}
        self.flipped = {(e["who"], e["file"]) for e in self.events("flip")}
        self.may_be_shared = earliest(
            [((c["region"], c["name"]), c["t0"]) for c in self.of["put"] if "region" in c]
            + [((SHARING, n), c["t0"]) for n, c in self.puts.items() if SHARING in self.homes[n]]
            + [(("south", name), c["t0"]) for c in self.of["share"] for name in c["names"]]
        )
        self.shared = earliest(
            [((c["region"], c["name"]), c["t1"]) for c in self.good("put") if "region" in c]
            + [(("south", name), c["t1"]) for c in self.good("share") for name in c["shared"]]
            + [
                ((c["region"], name), c["t1"])
                for c in self.of["files"]
                for name, _, is_shared in c["files"]
                if is_shared
            ]
        )
        for step in (self.lists, self.reads, self.wants, self.records, self.lookups, self.ends):
            step()
        for race in self.of["race"]:
            calls = tuple(map(tuple, race["calls"]))
            self.hold("a name's calls have an order", has_an_order(calls), race, calls)

    def good(self, op):
        return [call for call in self.of[op] if call["st"] == 200]

    def events(self, *whats):
        return [event for event in self.of["event"] if event["what"] in whats]

    def met(self, who, t0, t1, *whats):
        return any(e["who"] == who and e["t0"] < t1 and t0 < e["t1"] for e in self.events(*whats))

    def hold(self, check, holds, call, why=""):
        self.checked[check] += 1
        if not holds:
            self.broken[check].append((call, why))

    def regions_of(self, put):
        """Where a file must go. That is in doubt only while its tablet hears of a move."""
        if put["who"] == "cloud":
            return {put["region"]}
        if "moves" not in self.tablets[put["who"]]:
            return set(self.tablets[put["who"]]["regions"][:1])
        statuses = [c for c in self.good("status") if c["who"] == put["who"]]
        before = [c for c in statuses if c["t1"] < put["t0"]][-1:]
        after = [c for c in statuses if c["t0"] > put["t1"]][:1]
        if before and after and after[0]["t1"] - before[0]["t0"] < 2:
            return {c["regions"][0] for c in before + after}
        return {"north", "south"}

    def lists(self):
        """A list must have every file that its tablet no longer counts or has."""
        saved, reports = defaultdict(list), defaultdict(list)
        for name, put in self.saved.items():
            if len(self.homes[name]) == 1:
                saved[put["who"], min(self.homes[name])].append(put)
        for call in self.good("status") + [c for c in self.good("sync") if "seconds" not in c]:
            reports[call["who"], call["op"]].append(call)
        gone = earliest(
            (c["name"], c["t1"])
            for c in self.of["read"]
            if c["st"] == 404
            and (put := self.saved.get(c["name"]))
            and put["who"] == c["who"]
            and put["t1"] < c["t0"]
        )
        listed = set()
        for call in self.of["files"]:
            region, has = call["region"], {name for name, _, _ in call["files"]}
            self.hold("a list has just the files", len(has) == len(call["files"]), call, "twice")
            for name, size, is_shared in call["files"]:
                put = self.puts.get(name)
                is_known = put and put["size"] == size and region in self.homes[name]
                self.hold("a list has just the files", is_known, call, name)
                self.hold(
                    "only what is shared is shared",
                    self.may_be_shared[region, name] < call["t1"]
                    if is_shared
                    else region != SHARING and self.shared[region, name] > call["t0"],
                    call,
                    name,
                )
            lost = [n for (r, n), t in self.shared.items() if r == region and t < call["t0"]]
            self.hold("a stored file stays", has.issuperset(lost), call, list(set(lost) - has)[:3])
            for (who, op), calls in reports.items():
                if not (report := [c for c in calls if c["t1"] < call["t0"]][-1:]):
                    continue
                missing = [put for put in saved[who, region] if put["name"] not in has]
                due = [put["name"] for put in missing if put["t1"] < report[0]["t0"]]
                pending = report[0]["pending_files"] if op == "status" else 0
                self.hold("confirmed means stored", len(due) <= pending, report[0], due[:3])
                dropped = [put["name"] for put in missing if gone[put["name"]] < call["t0"]]
                self.hold("no file is dropped unconfirmed", not dropped, call, (who, dropped[:3]))
            listed |= has if "last" in call else set()
        for name, put in self.saved.items():
            self.hold("a saved file arrives", name in listed, put)
        for call in self.good("put"):
            self.hold("a file is named by its hash", call["got"] == call["name"], call)

    def reads(self):
        stored = earliest(
            ((c["region"], row[0]), c["t1"]) for c in self.of["files"] for row in c["files"]
        )
        for call in self.of["read"]:
            who, name, put = call["who"], call["name"], self.puts.get(call["name"])
            if call["st"] == 200:
                self.hold("a read gives the right bytes", call["got"] == name, call)
            elif call["st"]:
                is_down = self.met(call["via"], call["t0"], call["t1"], "power_loss")
                causes = (429, 503) if who == "cloud" else (404,)
                is_unlisted = who == "cloud" and stored[call["region"], name] > call["t0"]
                # A node whose disk is away may give any error, but can't deny a stored file.
                is_told = call["st"] in causes or (is_down and call["st"] != 404) or is_unlisted
                self.hold("a read says why not", is_told and '"code"' in call["error"], call)
            if who == "cloud" or not put:
                continue
            tablet = self.tablets[who]
            if call["st"] == 200 and put["who"] != who:
                regions = ("north", "south") if "moves" in tablet else tablet["regions"]
                is_allowed = any(self.may_be_shared[r, name] < call["t1"] for r in regions)
                self.hold("a tablet reads only its shared files", is_allowed, call)
            if call["st"] and put["who"] == who and put["st"] == 200 and put["t1"] < call["t0"]:
                is_kept = call["st"] == 200 or self.may_have_left(call, put["t0"])
                self.hold("a tablet keeps its own files", is_kept, call)

    def may_have_left(self, read, since):
        return (
            "cache_bytes" in self.tablets[read["who"]]
            or (read["who"], read["name"]) in self.flipped
            or self.met(read["who"], since, read["t1"], "wipe", "power_loss")
        )

    def wants(self):
        reads = defaultdict(list)
        for call in (call for call in self.of["read"] if call["st"]):
            reads[call["who"], call["name"]].append(call)
        syncs = [call for call in self.good("sync") if "seconds" not in call]
        for want in self.good("want"):
            who = want["who"]
            sync = next((c for c in syncs if c["who"] == who and c["t0"] > want["t1"]), None)
            if not sync or ("moves" in self.tablets[who] and want["t0"] < self.healed()):
                continue
            for name in want["names"]:
                if any(self.shared[region, name] < want["t0"] for region in sync["regions"]):
                    for call in (call for call in reads[who, name] if call["t0"] > sync["t1"]):
                        has_it = call["st"] == 200 or self.may_have_left(call, want["t0"])
                        self.hold("a wanted file arrives", has_it, call, f"at {self.at(want)}")

    def healed(self):
        return max((call["t1"] for call in self.of["reassign"]), default=0)

    def records(self):
        """The back office's batches are each written and deleted in one version."""
        writes = self.good("batch")
        version = {(call["batch"], call["adds"]): call["version"] for call in writes}
        batches = {(call["region"], call["batch"]) for call in writes}

        def live(region, at):
            return {
                batch
                for r, batch in batches
                if r == region and version[batch, True] <= at < version.get((batch, False), INF)
            }

        for call in self.good("count") + self.of["records"]:
            region, versions = call["region"], call.get("versions") or [call["version"]]
            due = [c["version"] for c in writes if c["region"] == region and c["t1"] < call["t0"]]
            self.hold("no stale list or count", versions[0] >= max(due, default=0), call)
            states = [live(region, at) for at in versions]
            if call["op"] == "count":
                is_exact = dict(call["groups"]) == dict.fromkeys(states[0], BATCH)
                is_sum = call["count"] == BATCH * len(states[0])
                self.hold("a count is exact", is_exact and is_sum, call)
                continue
            must, may = (
                {(f"o{b}.{n}", b) for b in found & set(call["batches"]) for n in range(BATCH)}
                for found in (set.intersection(*states), set.union(*states))
            )
            has = set(map(tuple, call["records"]))
            self.hold(
                "a list is whole", must <= has <= may and len(has) == len(call["records"]), call
            )

    def lookups(self):
        adds, deletes = ({c["id"]: c for c in self.of[op]} for op in ("add", "delete"))
        drained = defaultdict(list)
        for call in self.good("sync") + [c for c in self.good("status") if not c["pending"]]:
            drained[call["who"]].append(call)

        def confirmed(write):
            later = [c["t1"] for c in drained[write["who"]] if c["t0"] > write["t1"]]
            return min(later, default=INF) if write["st"] == 200 else INF

        added, deleted = ({i: confirmed(c) for i, c in w.items()} for w in (adds, deletes))
        for call in self.good("lookup"):
            is_in_order = [id_ for id_, _, _ in call["states"]] == call["ids"]
            self.hold("a lookup is true", is_in_order, call, "other ids")
            for id_, state, payload in call["states"]:
                is_live = id_ in adds and deleted.get(id_, INF) > call["t0"]
                may = {
                    "record" if call["region"] == SHARING else "held": is_live
                    and payload == adds[id_]["payload"],
                    "deleted": id_ in deletes and deletes[id_]["t0"] < call["t1"],
                    "unknown": added.get(id_, INF) > call["t0"],
                }
                self.hold("a lookup is true", may.get(state), call, (id_, state))

    def ends(self):
        for call in (c for op in ("put", "want", "share", "count", "lookup") for c in self.of[op]):
            is_down = self.met(call["via"], call["t0"], call["t1"], "power_loss")
            causes = (0, 200, 429, 503) if call["who"] == "cloud" else (0, 200)
            self.hold("nothing valid is refused", call["st"] in causes or is_down, call)
        for call in (c for c in self.of["sync"] + self.of["status"] if {"last", "unasked"} & {*c}):
            self.hold("all files drain", call["st"] == 200 and not call["pending_files"], call)
        for call in (c for c in self.of["cache"] if "cache_bytes" in self.tablets[c["who"]]):
            limit = self.tablets[call["who"]]["cache_bytes"] + SLACK_BYTES
            self.hold("the cache keeps its limit", call["bytes"] <= limit, call)
        for call in self.of["verify"]:
            self.hold("no damage", call["st"] == 200, call)
        for event in self.events("exit", "stuck"):
            is_cut = self.met(event["who"], event["t0"], event["t1"], "power_loss")
            self.hold("no process ends unasked", event.get("asked") or is_cut, event)
        for call in self.of["logs"]:
            self.hold("no process ends unasked", not call["panics"], call, "a panic was logged")
        is_whole = self.of["logs"] and not self.of["broken"]
        self.hold("the test ran whole", is_whole, *(self.of["broken"] or self.of["config"])[:1])

    def at(self, call):
        return f"{call['t0'] - self.zero:.2f}..{call['t1'] - self.zero:.2f} s"

    def report(self):
        for check, count in self.checked.items():
            broken = len(self.broken.get(check, ()))
            print(f"{check:38} {count:>8} {f'{broken} BROKEN' if broken else 'held'}")
        faults = Counter(event["what"] for event in self.of["fault"] + self.of["event"])
        print(f"\n{len(self.saved)} files saved by tablets; faults: {dict(faults)}")
        for event in self.events("skipped"):
            print("NOT TRIED:", event["who"])
        for check, found in self.broken.items():
            for call, why in found[:: max(1, len(found) // 3)][:3]:
                short = {k: v for k, v in call.items() if k == "error" or len(str(v)) < 300}
                print(f"\nBROKEN ({check}) at {self.at(call)}: {why} {short}")


def cases(m):
    """Yields a check, a call, and the fields that a faulty product would have given it."""

    def find(op, test=lambda _: True, status=200):
        calls = [c for c in m.of[op] if c.get("st", status) == status and test(c)]
        return calls[len(calls) // 2]

    def is_own(call):
        return call["name"] in m.saved and m.saved[call["name"]]["who"] == call["who"]

    def without(name):
        return {"files": [row for row in last["files"] if row[0] != name]}

    last = find("files", lambda c: "last" in c and c["region"] == "south")
    held = next(
        r for r in last["files"] if m.may_be_shared["south", r[0]] == INF and r[0] in m.saved
    )
    shared = next(row for row in last["files"] if row[2])
    yield "a file is named by its hash", find("put"), {"got": "0"}
    for kind, is_found in (("delete", True), ("put", False)):
        calls = [[kind, 0, 2, None], ["expire", 1, 3, None], ["get", 4, 5, is_found]]
        yield "a name's calls have an order", find("race"), {"calls": calls}
    yield "a saved file arrives", last, without(held[0])
    yield "confirmed means stored", last, without(held[0])
    yield "a stored file stays", last, without(shared[0])
    yield "a list has just the files", last, {"files": [*last["files"], ["0", 1, False]]}
    for name, size, is_shared in (held, shared):
        rows = [*without(name)["files"], [name, size, not is_shared]]
        yield "only what is shared is shared", last, {"files": rows}
    waited = {  # files that a list lacked after their tablet had read them
        name: call["t0"]
        for call in m.of["files"]
        for name in m.saved.keys() - {row[0] for row in call["files"]}
        if m.homes[name] == {call["region"]}
    }
    absent = {"st": 404, "error": '"code"'}
    early = find("read", lambda c: is_own(c) and c["t1"] < waited.get(c["name"], 0))
    yield "no file is dropped unconfirmed", early, absent
    kept = find("read", lambda c: is_own(c) and not m.may_have_left(c, 0))
    yield "a tablet keeps its own files", kept, absent
    yield "a read gives the right bytes", find("read", is_own), {"got": "0"}
    yield "a read says why not", kept, absent | {"st": 500}
    yield (
        "a read says why not",
        find("read", lambda c: c["region"] and c["t0"] > last["t1"]),
        absent,
    )
    yield (
        "a tablet reads only its shared files",
        find("read", lambda c: c["who"] == "f2"),
        {
            "name": held[0],
            "got": held[0],
        },
    )
    want = [call for call in m.good("want") if call["who"] == "f3"][-1]
    wanted = {name for name in want["names"] if m.shared[SHARING, name] < want["t0"]}
    fetched = find(
        "read",
        lambda c: (
            c["who"] == "f3"
            and c["t0"] > want["t1"]
            and c["name"] in wanted
            and not m.may_have_left(c, 0)
        ),
    )
    yield "a wanted file arrives", fetched, absent
    count, page = find("count", lambda c: c["count"]), find("records", lambda c: c["records"])
    yield "no stale list or count", count, {"version": 0}
    yield "a count is exact", count, {"groups": count["groups"][1:]}
    yield "a list is whole", page, {"records": []}
    yield "a list is whole", page, {"records": page["records"] * 2}
    lookup = m.good("lookup")[-1]
    for state in ("unknown", "deleted"):
        yield "a lookup is true", lookup, {"states": [[i, state, None] for i in lookup["ids"]]}
    yield "nothing valid is refused", m.good("want")[-1], {"st": 500}
    yield "all files drain", find("status", lambda c: "unasked" in c), {"pending_files": 1}
    yield "the cache keeps its limit", find("cache", lambda c: c["who"] == "f2"), {"bytes": 10**7}
    yield "no damage", find("verify"), {"st": 500}
    yield "no process ends unasked", m.events("exit")[-1], {"asked": False}
    yield "the test ran whole", m.of["logs"][0], {"op": "none"}


def main(logs):
    m = Checker(history := read(logs))
    m.report()
    try:
        missed, all_cases = [], list(cases(m))
    except (IndexError, StopIteration):
        print("\ndoctor: the record lacks a call to falsify")
        return 1 if m.broken else 2
    for check, call, fields in all_cases:
        doctored = Checker([c | fields if c is call else c for c in history])
        missed += [check] * (len(doctored.broken[check]) <= len(m.broken.get(check, ())))
    untried = sorted(set(m.checked) - {check for check, _, _ in all_cases})
    print(f"\ndoctor: {len(all_cases)} cases; missed: {missed}; no case for: {untried}")
    return 1 if m.broken else 2 if missed or untried else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
