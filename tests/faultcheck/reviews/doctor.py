"""Falsifies one answer of a sound record for each check of judge.py, which must then fail."""

import copy
from collections import Counter

from judge import Life


def put(path, change):
    """Changes the value at a path of keys in an event."""

    def falsify(event):
        for key in path[:-1]:
            event = event[key]
        event[path[-1]] = change(event[path[-1]])

    return falsify


def held(event, field, value):
    next(it for it in event["answer"]["ids"] if it["state"] == "held")[field] = value


def swap_writes(event):
    next(it for it in event["answer"]["ids"] if len(it["writes"]) > 1)["writes"].reverse()


def swap_orders(event):
    id = Counter(it["id"] for it in event["answer"]).most_common(1)[0][0]
    first, second, *_ = (it for it in event["answer"] if it["id"] == id)
    first["order"], second["order"] = second["order"], first["order"]


def skip_all(event):
    answer = event["answer"]
    answer["skipped"], answer["promoted"] = (
        answer["skipped"] + [answer["promoted"].pop()],
        answer["promoted"],
    )


def list_all(event):
    name = "t" + event["region"][1:-1]
    event["answer"]["conflicts"] = [{"id": f"{name}/k{n}"} for n in range(8)]


def show_evicted(event):
    """As if the limit had been 0, which the tablet then didn't keep."""
    event["keep"] = 0


rest, more = (lambda it: it[1:]), (lambda it: it + 1)
# Each check, with the kind of event to falsify and the way.
CASES = {
    "a lookup is true": ("lookup", lambda it: held(it, "state", "deleted")),
    "an id's writes are listed in order": ("lookup", swap_writes),
    "a capture has one order": ("lookup", lambda it: held(it, "order", "0")),
    "the later capture's order sorts last": ("feed", swap_orders),
    "the feed has each capture once": ("feed", put(["answer"], lambda it: it + it[:1])),
    "promote by order": ("promote", skip_all),
    "promote by cursor": ("promote", skip_all),
    "promote by id": ("promote", skip_all),
    "a list is whole": ("list", put(["answer", 0, "records"], rest)),
    "a count is exact": ("count", put(["answer", "count"], more)),
    "no stale answers": ("info", put(["answer", "version"], lambda it: it - 1)),
    "a version has one content": (
        "search",
        put(["answer", "versions"], lambda it: {k: v + 1 for k, v in it.items()}),
    ),
    "a search has the records": ("search", put(["answer", "hits"], rest)),
    "an online tablet has one whole version": ("online", put(["answer", "hits"], rest)),
    "an export is one version": ("export", put(["answer"], rest)),
    "records read back": ("get", put(["answer", "vector"], more)),
    "settings hold": ("info", put(["answer", "keep_captures"], lambda it: 77)),
    "delete says how many": ("delete_by_filter", put(["err"], lambda it: "would delete 99")),
    "a patch needs its record": ("patch", put(["status"], lambda it: 409)),
    "keys allow only their part": ("forbidden", put(["status"], lambda it: 200)),
    "no valid request is refused": ("rollback", put(["status"], lambda it: 410)),
    "versions only grow": ("rollback", put(["answer", "version"], lambda it: 1)),
    "a conflict is listed": ("conflicts", put(["answer", "conflicts"], lambda it: [])),
    "only conflicts are listed": ("conflicts", list_all),
    "an upsert or delete settles a conflict": ("conflicts", list_all),
    "a tablet's next write settles a conflict": ("conflicts", list_all),
    "the app is told of its conflict": (
        "sync",
        put(["answer", "conflicts"], lambda it: it[len(it) - 1] and []),
    ),
    "a lost write is counted": ("sync", put(["answer", "overruled_writes"], lambda it: 0 // it)),
    "a lone folder has no conflict": ("tablet", put(["status", "conflicts"], lambda it: [1])),
    "a tablet shows just its records": ("tablet", put(["list"], rest)),
    "a tablet's list, search and count agree": ("tablet", put(["count"], more)),
    "a tablet's versions only grow": (
        "tablet",
        put(["status", "versions"], lambda it: dict.fromkeys(it, 0)),
    ),
    "pending is true": ("tablet", put(["pending"], rest)),
    "keep_captures is kept": ("keep", show_evicted),
    "a key is added once": ("add", put(["status"], lambda it: 609 - it)),
    "a retry is taken": ("add", lambda it: it.update(status=409 // it["retry"])),
    "a sync succeeds": ("sync", put(["status"], lambda it: 504)),
    "a sync ends in step": ("sync", put(["answer", "pending"], more)),
    "a sync follows a move": ("sync", put(["answer", "regions"], lambda it: [*it, "x"])),
    "a wipe arrives": ("wipe", put(["status", "wiped"], lambda it: False)),
}


def noticed(name, kind, falsify, lives):
    for events in lives:
        places = [at for at, it in enumerate(events) if kind in (it["what"], it.get("kind"))]
        tries = 0
        for at in reversed(places):
            event = copy.deepcopy(events[at])
            try:
                falsify(event)
            except (StopIteration, LookupError, TypeError, ValueError, ZeroDivisionError):
                continue
            if event != events[at] and event.get("way", name[11:]) == name[11:]:
                changed = [*events[:at], event, *events[at + 1 :]]
                if kind == "keep":
                    changed = [it for it in changed if it["what"] != "read"]
                if name in [it[0] for it in Life(changed, Counter()).judge()]:
                    return True
                if (tries := tries + 1) == 4:
                    break
    return False


def doctor(lives):
    lives = [it for it in lives if not Life(it, Counter()).judge()]
    missed = [name for name, case in CASES.items() if not noticed(name, *case, lives)]
    print(f"doctor: {len(CASES)} checks; missed: {missed}")
    return 2 * bool(missed)
