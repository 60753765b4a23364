"""Shows that every check can fail. usage: doctor.py LOGS

Each case falsifies a copy of the record, as a faulty product would have, and its check must then
find more than it did before.
So the record needn't be a clean one. Exit 1 is a check that missed its case, or that has none.
"""

import os
import sys
import traceback

from check import CHECKS, LOSSES, MATCH_RULES, Checker
from common import CLASSES
from model import INF, MATCHES, read


def cases(m):
    """Yields a check, the step that makes it, and a way to break it. One that returns `True` has
    changed what was written."""

    def find(op, test=lambda call: True, status=200):
        calls = [call for call in m.of[op] if call.get("st", status) == status and test(call)]
        return calls[len(calls) // 2]

    def change(op, test=lambda call: True, status=200, **fields):
        return lambda: find(op, test, status).update(fields)

    def on(who):
        return lambda call: call["who"] == who

    def top(call):
        return call["who"] == "t0" and call.get("kind") == "held-out"

    def listing(op, who, test):
        """A listing, and a uid for which test(uid, hits, must, may, ended, mine) holds."""
        for call in m.of[op]:
            if (
                call["who"] == who
                and call.get("group")
                and call["st"] == 200
                and not call.get("pending")
            ):
                rows = m.groups.get(call["group"], {})
                sets = m.judge(call, rows)
                for uid in (
                    int(uid) for region in rows for uid in m.tables[region].uid[rows[region]]
                ):
                    if test(
                        m.writes[uid], call, *(uid in found for found in (call["hits"], *sets))
                    ):
                        return call, uid
        raise IndexError

    def flip(op, who, test):
        """Puts a record into a listing that lacks it, or takes it out."""

        def doctor():
            call, uid = listing(op, who, test)
            call["hits"] = list(set(call["hits"]) ^ {uid})
            call["seals"] = [*map(m.seal, call["hits"])]

        return doctor

    def undone(w, call):
        era = m.eras[w.region][m.era(w.region, call["versions"].get(w.region, 0))]
        return not w.owner and w.lo < era.start and m.bounds(w, era)[0] == INF

    def behead(calls):
        for call in calls:
            call.update({field: call[field][2:] for field in ("hits", "seals", "scores")})

    def unfound():
        behead(
            [
                find(
                    "search",
                    lambda c: (
                        c["who"] == "t0"
                        and c.get("kind") == "own"
                        and m.writes[c["query"]].omay == INF
                        and m.writes[c["query"]].del0 == INF
                    ),
                )
            ]
        )

    def shift(call, by):
        call["versions"] = {region: version + by for region, version in call["versions"].items()}

    def page(reader="last"):
        return find(
            "feed",
            lambda c: c["reader"] == reader and c["region"] == "north" and len(c["items"]) > 1,
        )

    def drop(uid, after=0):
        for call in m.good("feed"):
            call["items"] = [item for item in call["items"] if item[0] != uid or call["t0"] < after]

    def resent():
        return next(
            batch[0].uid
            for batch in m.adds
            if batch[0].owner == "t0" and m.backup["t1"] < batch[0].t0 < m.restored
        )

    def twice():
        find("feed", lambda c: c["reader"] == "last" and c["region"] == "north" and not c["items"])[
            "items"
        ] = page()["items"][:1]

    def half_add():
        call = find("add", lambda c: c["who"] == "t0" and len(c["records"]) > 1)
        call.update(st=0, error="cut")
        drop(call["records"][0][1])
        return True

    def half_change():
        kept = set(
            find("export", lambda c: c.get("audit") == "first" and c["region"] == "north")["hits"]
        )
        call = find("change", lambda c: c.get("probe") and c["records"][0][1] in kept)
        call.update(st=0, error="cut")
        call["records"].append(["north.lacking", 7, "probe", 0])
        return True

    def disowned():
        """A patch takes effect, its answer is lost, and its repeat is refused."""
        kept = {uid for call in m.good("export") for uid in call["hits"]}
        number = find("change", lambda c: c["patches"] and c["records"][0][1] in kept)["call"]
        for call in (tries := [c for c in m.of["change"] if c["call"] == number]):
            call.update(st=0, error="cut")
        m.history.append(tries[-1] | {"st": 409, "t0": tries[-1]["t1"]})
        return True

    def unexported():
        uids = find("export", lambda c: c.get("audit") == "first" and c["region"] == "north")[
            "hits"
        ]
        uids.remove(
            next(
                uid
                for uid in uids
                if uid in m.writes and m.writes[uid].group == "probe" and m.writes[uid].hi < INF
            )
        )

    def refused_but_there():
        find("export")["hits"].append(min(m.refused))

    def misfit():
        call = find("search", lambda c: c.get("rule") == 1 and c["hits"])
        call["hits"][0] = next(uid for uid in range(CLASSES) if not MATCHES[1][uid])

    def stale_read():
        call = find(
            "get",
            lambda c: (
                m.by_id[c["region"], c["id"]][0].uid
                not in m.judge(c, m.rows_of([m.by_id[c["region"], c["id"]][0].uid]))[1]
            ),
        )
        old = m.by_id[call["region"], call["id"]][0]
        call.update(hits=[old.uid], seals=[m.seal(old.uid)], crc=old.crc)

    def repeat(op, **fields):
        call = find(op, lambda c: "version" in c or (c.get("who") == "idle" and "query" in c))
        m.of[op].append(call | {name: make(call) for name, make in fields.items()})

    def promotion(move_from, move_to, test):
        call, id_ = next((c, i) for c in m.promotes for i in c[move_from] if test(c, i))
        call[move_from].remove(id_), call[move_to].append(id_)

    def late(call, seconds, fault=None):
        """Makes a call take longer, in a time of its own with at most one fault."""
        t0 = m.history[-1]["t1"] + 1000
        m.of[call["op"]].append(call | {"t0": t0, "t1": t0 + seconds, "call": -1})
        m.history.append(m.of[call["op"]][-1])
        m.of["fault"] += (
            [{"who": "another", "what": fault, "t0": t0, "t1": t0 + 1}] if fault else []
        )

    def probe():
        call = find("change", lambda c: c.get("probe") and not c["bad"])
        return call | {"via": "healthy"}

    def deaf():
        late(find("status", on("idle")) | {"versions": {"calm": 1}}, 0)

    def sluggish():
        m.of["timers"] = [{"t0": 0, "t1": INF, "p99": 0}]
        m.of["search"] += [find("search", top) | {"took_us": 20_000}] * 500

    def unlisted():
        call = find(
            "list",
            lambda c: (
                c.get("pending")
                and c["who"] == "t0"
                and c["t1"] < m.restored
                and any(w.told < c["t0"] for w in members(c))
            ),
        )
        call["hits"].append(next(w.uid for w in members(call) if w.told < call["t0"]))

    def members(call):
        return [
            m.tables[region].writes[row]
            for region, rows in m.groups.get(call["group"], {}).items()
            for row in rows
        ]

    def spoil(item):
        item[-1] ^= 1

    def spoil_all(op, test, falsify):
        return lambda: [
            falsify(call) for call in m.of[op] if call.get("st", 200) == 200 and test(call)
        ]

    def form(name):
        return lambda call: call["form"] == name

    def empty(call):
        call.update(hits=[], seals=[], scores=[], ids=[])

    def cheap():
        call = find("sync", lambda c: "after_retrain" in c)
        call.update(epochs={}, received_bytes=10**9)

    hide = flip("search", "t0", lambda w, c, has, must, may, ended, mine: has and must and not mine)
    yield (
        "own adds are searchable",
        "listings",
        flip("search", "t7", lambda w, c, has, must, may, ended, mine: has and must and mine),
    )
    yield "an add is found at once", "nearest", unfound
    yield (
        "at least once",
        "feeds",
        lambda: drop(next(batch[0].uid for batch in m.adds if batch[0].owner == "t0")),
    )
    yield "at least once", "feeds", lambda: drop(resent(), m.restored)
    yield (
        "a restore keeps every capture",
        "feeds",
        lambda: (vars(m.writes[resent()]).update(keeps=False), drop(resent(), m.restored)),
    )
    yield "damage hides nothing", "listings", lambda: (m.tablets["t0"].update(damaged=True), hide())
    yield "at most once", "feeds", twice
    yield "search never waits", "availability", lambda: late(find("search", top), 6)
    yield "one whole version", "listings", hide
    yield (
        "one whole version",
        "listings",
        flip(
            "search",
            "t0",
            lambda w, c, has, must, may, ended, mine: (
                w.lo > c["versions"].get(w.region, INF) and not mine
            ),
        ),
    )
    yield (
        "one whole version",
        "listings",
        flip(
            "search",
            "cloud",
            lambda w, c, has, must, may, ended, mine: w.held and not (has or may or ended),
        ),
    )
    yield (
        "deletes stay deleted",
        "listings",
        flip(
            "search",
            "t0",
            lambda w, c, has, must, may, ended, mine: ended and not may and not w.owner,
        ),
    )
    yield (
        "deletes stay deleted",
        "listings",
        flip("search", "t7", lambda w, c, has, must, may, ended, mine: mine and w.del1 < c["t0"]),
    )
    yield (
        "deletes stay deleted",
        "listings",
        flip("search", "t0", lambda w, c, has, must, may, ended, mine: not has and undone(w, c)),
    )
    yield (
        "recall",
        "recall",
        lambda: behead(c for c in m.good("search") if "query" in c and c["who"] == "cloud"),
    )
    yield "always searchable", "availability", change("search", top, st=500)
    yield "always searchable", "availability", change("search", top, st=0)
    yield (
        "a tablet starts",
        "availability",
        change(
            "event", lambda e: e["what"] == "exit" and e["who"] == "t1", asked=False, was_up=False
        ),
    )
    yield "15 ms", "availability", sluggish
    yield "a retrain is cheap", "newcomers", cheap
    yield (
        "recall of what has arrived",
        "recall",
        lambda: behead(c for c in m.good("search") if "query" in c and not c["complete"]),
    )
    yield "incomplete is said", "versions", change("search", top, versions={})
    yield "hits are sound", "nearest", lambda: find("search", top)["scores"].__setitem__(-1, 0.0)
    yield "hits are sound", "nearest", lambda: spoil(find("search", top)["seals"])
    yield "hits are sound", "nearest", lambda: behead([find("search", top)])
    yield "filters are exact", "listings nearest", misfit
    yield (
        "filters are exact",
        "listings",
        flip("search", "t0", lambda w, c, has, must, may, ended, mine: has and must and c["rule"]),
    )
    yield (
        "lists are whole",
        "listings",
        flip("list", "t0", lambda w, c, has, must, may, ended, mine: has and must and not mine),
    )
    yield "pending is true", "feeds", unlisted
    yield (
        "own captures read back",
        "reads",
        change("own", lambda c: m.writes[c["uid"]].id.startswith("t0/k"), crc=0),
    )
    yield (
        "same question, same answer",
        "nearest",
        lambda: repeat("search", hits=lambda c: c["hits"][::-1]),
    )
    yield "versions only grow", "versions", lambda: shift(find("search", top), -50)
    yield "no version from the future", "versions", lambda: shift(find("search", top), 10_000)
    yield "counts fit versions", "counts", lambda: m.good("head")[0].update(count=7)
    yield "an add is whole or absent", "feeds", half_add
    yield "a key is added once", "reads", change("readd", status=409, st=200)
    yield "no valid request is refused", "availability", change("delete", st=500)
    yield "no valid request is refused", "availability", change("head", st=503, retry_after=False)
    yield (
        "no valid request is refused",
        "availability",
        change("change", lambda c: c["patches"], st=409, call=-1),
    )
    yield (
        "a sync ends in step",
        "syncs",
        lambda: (c := find("sync", on("t0"))).update(
            versions={"north": m.confirmed["north"].before(c["t0"]) - 1}
        ),
    )
    yield "confirmed means in the feed", "feeds", lambda: page().update(items=[])
    yield "a sync fails only for cause", "syncs", change("sync", on("t0"), st=502)
    yield "all converge", "syncs", change("sync", lambda c: "audit" in c, pending=1)
    yield "all converge", "syncs", change("unasked", lambda c: c["caught_up"], caught_up=False)
    yield "no request hangs", "hangs", lambda: late(find("get"), 61)
    yield "a lost node stalls no region", "stalls", lambda: late(probe(), 6, LOSSES[0])
    yield "a lost node stalls no tablet", "stalls", lambda: late(find("confirmation"), 6, LOSSES[1])
    yield "a slow node starves nobody", "stalls", lambda: late(find("confirmation"), 31, "slow")
    yield "held polls deliver", "polls", deaf
    yield "a download resumes", "newcomers", change("download", bytes=10**10)
    yield (
        "a bundle seeds",
        "newcomers",
        change(
            "status",
            lambda c: c.get("is_due") and c["complete"] and not c["last_error"],
            complete=False,
        ),
    )
    yield (
        "a sync follows a reassignment",
        "syncs",
        change("sync", lambda c: c["who"] == "t2" and "audit" in c, versions={}),
    )
    yield "a full disk stops only adds", "syncs", change("delete", on("full"), st=507)
    yield "no damage", "syncs", change("status", damage=["a torn entry"])
    yield "a folder exports its captures", "reads", change("rescue", on("t7"), hits=[])
    yield (
        "confirmed writes are kept",
        "exports",
        lambda: find("export").update(hits=[], crcs=[], seals=[]),
    )
    yield "confirmed writes are kept", "exports", unexported
    yield "a change is whole or absent", "exports", half_change
    yield "a change is whole or absent", "exports", refused_but_there
    yield "a change is whole or absent", "exports", disowned
    yield (
        "no stale answers",
        "versions",
        change("head", lambda c: c["region"] == "north", version=1),
    )
    yield "records read back", "reads", stale_read
    yield (
        "a repeat gets the first answer",
        "versions",
        lambda: repeat("change", version=lambda c: c["version"] + 1),
    )
    yield "feed has what was added", "feeds", lambda: spoil(page()["items"][0])
    yield "feed has one order", "feeds", lambda: page("live")["items"].reverse()
    yield (
        "promote takes live captures",
        "office",
        lambda: promotion("skipped", "promoted", lambda c, i: not m.live_captures(c, i)),
    )
    yield (
        "promote takes live captures",
        "office",
        lambda: promotion(
            "promoted",
            "skipped",
            lambda c, i: len(m.by_id[c["region"], i]) == 2 and m.by_id[c["region"], i].pop(),
        ),
    )
    yield (
        "a patch needs its record",
        "office",
        lambda: [c.update(st=404) for c in m.good("change") if c["patches"]] and None,
    )
    yield "bad requests are refused", "availability", change("bad", status=400, st=200)
    yield (
        "no process ends unasked",
        "availability",
        change("event", lambda e: e["what"] == "exit" and e["who"] == "n0", asked=False),
    )
    yield "the store verifies", "ends", change("verify", on("cloud"), st=500)
    yield (
        "a restore works",
        "ends",
        change("feed", lambda c: c["reader"] == "stale", 410, st=200, items=[]),
    )
    yield "revocation holds at once", "access", change("secret", status=401, st=200)
    yield (
        "a revoked tablet can't sync",
        "access",
        lambda: [c.update(st=200) for c in m.of["sync"] if c["st"] == 502] and None,
    )
    yield "keys allow only their part", "access", change("guard", status=403, st=200)
    yield (
        "a wipe erases",
        "access",
        change("status", lambda c: "wipe_due" in c and c["wiped"], versions={"south": 1}),
    )
    yield (
        "the audit is exact",
        "office",
        lambda: (audit := find("audit")).update(entries=audit["entries"] + [["import", "big"]]),
    )
    yield "no secret is written", "ends", change("logs", secrets=["n0.log"])
    yield (
        "words find their records",
        "queries",
        spoil_all("ask", lambda c: c["form"] == "whole" and "text" in c, empty),
    )
    yield (
        "words find their records",
        "queries",
        spoil_all(
            "ask", lambda c: c["form"] == "whole" and "text" in c, lambda c: c.update(text="leak")
        ),
    )
    yield (
        "match is exact",
        "listings",
        spoil_all("search", lambda c: c["rule"] == 0, lambda c: c.update(rule=MATCH_RULES[0])),
    )
    yield (
        "a rare code comes first",
        "queries",
        spoil_all("ask", form("code"), lambda c: c["hits"].reverse()),
    )
    yield (
        "one hit for each value",
        "queries",
        spoil_all("ask", form("whole"), lambda c: c.update(by="state")),
    )
    yield (
        "one hit for each value",
        "queries",
        spoil_all("ask", form("groups"), lambda c: behead([c])),
    )
    yield (
        "pages are whole",
        "queries",
        spoil_all("pages", form("pages"), lambda c: c.update(hits=c["hits"][1:])),
    )
    yield (
        "pages are whole",
        "queries",
        spoil_all("pages", form("pages"), lambda c: c["ids"].extend(c["ids"][:1])),
    )
    yield (
        "like leaves its record out",
        "queries",
        spoil_all(
            "ask",
            form("like"),
            lambda c: c["ids"].append([c["like"][0], "%s.b%d" % tuple(c["like"])]),  # noqa: UP031
        ),
    )
    yield (
        "like leaves its record out",
        "queries",
        spoil_all("ask", form("like"), lambda c: c.update(st=404)),
    )
    yield (
        "count is exact",
        "queries",
        spoil_all("ask", form("count"), lambda c: c.update(count=c["count"] + 1)),
    )
    yield (
        "count is exact",
        "queries",
        spoil_all("ask", form("count"), lambda c: c.update(groups=c["groups"][:-1])),
    )
    yield (
        "all regions as one",
        "queries",
        spoil_all("ask", lambda c: c["form"] == "whole" and "among" in c, empty),
    )
    yield (
        "all regions as one",
        "queries",
        lambda: find("ask", lambda c: "among" in c and c["complete"])["versions"].popitem(),
    )
    yield "first comes first", "newcomers", change("arrival", lambda c: c["rest"], wanted=0)
    yield "drop_first drops first", "newcomers", change("arrival", lambda c: c["rest"], dropped=1)
    yield "nothing is overruled unseen", "uploads", change("status", on("t8"), overruled_writes=1)
    yield "a round comes", "uploads", lambda: late(find("round"), 32)
    yield "a round comes", "uploads", lambda: late(find("confirmation"), 6)
    yield "a backlog is sent once", "uploads", change("sync", on("c0"), sent_bytes=10**8)
    yield (
        "an update keeps a backup whole",
        "ends",
        change("verify", on("cloud"), st=500, what="an interrupted update"),
    )
    yield "the test ran whole", "ends", lambda: m.of["logs"].clear()


def thinned(history):
    """A check holds on any part of the answers, so most of them can be left out, and the crowd's
    captures."""
    crowd = {
        call["who"] for call in history if call["op"] == "tablet" and call["settings"].get("crowd")
    }

    def is_kept(n, call):
        if call["op"] == "search" and call.get("kind") == "held-out":
            return call["who"] in ("cloud", "t0", "idle") or (
                call["who"].startswith("new") and not call.get("complete")
            )
        if call["op"] in ("search", "page"):
            return n % (3 if call["who"] in ("t0", "t7") else 40) == 0
        if call["op"] in ("ask", "pages"):
            return n % 10 == 0
        if call["op"] == "feed":
            return call["region"] != "crowd" or not call.get("items")
        return not (call["op"] == "add" and call["who"] in crowd)

    return [call for n, call in enumerate(history) if is_kept(n, call)]


def main(logs):
    m = Checker(thinned(read(logs)))
    before, running, missed, all_cases = {}, {}, [], list(cases(m))

    def collect():
        pid, status = os.wait()
        missed.extend([running.pop(pid)][: bool(status)])

    for check, steps, doctor in all_cases:
        for step in set(steps.split()) - set(before):
            m.violations.clear()
            before[step] = {name: len(found) for name, found in m.run([step]).violations.items()}
        if len(running) >= min(4, len(os.sched_getaffinity(0))):
            collect()
        if (pid := os.fork()) == 0:
            try:
                m.violations.clear()
                doctored = Checker(m.history) if doctor() is True else m
                found = len(doctored.run(steps.split()).violations[check])
                os._exit(found <= sum(before[step].get(check, 0) for step in steps.split()))
            except Exception:
                traceback.print_exc(-2)
                os._exit(1)
        running[pid] = check
    while running:
        collect()
    untried = sorted(set(CHECKS) - {check for check, _, _ in all_cases})
    print(
        f"\ndoctor: {len(all_cases)} cases for {len(CHECKS)} checks; missed: {missed}; no case for: {untried}"  # noqa: E501
    )
    return bool(missed or untried)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
