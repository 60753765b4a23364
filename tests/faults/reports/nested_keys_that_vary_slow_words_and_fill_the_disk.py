"""Payloads with a map that is keyed by time or by id make word searches hundreds of times slower.

Each of 60,000 records has ten results of inspections, as {"log": {"1700000000123": "fine", ...}}.
Every such key is a field of its own, with its own column and its own list in the word index. A
search for a word in them reads one list for each key, so its time grows with the region, and is far
over 15 ms at 3% of a full tablet. The folder is also nearly three times as large as with the same
facts in a list.

Right: the search takes about as long as over the list, or at least under 15 ms. With CONTROL=1 all
records have the same ten keys.
"""

import json
import os
import statistics

import numpy as np
from bucket import staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"
RECORDS = 60_000


def times_of(record):
    return [str(1_700_000_000_000 + 10 * record + number) for number in range(10)]


def main(rig, _bucket):
    node, figures = rig.node(), {}
    np.save(rig.dir / "vectors.npy", vectors(RECORDS, 16))
    forms = {
        "list": lambda record: [{"at": at, "state": "fine"} for at in times_of(record)],
        "map": lambda record: dict.fromkeys(times_of(0 if CONTROL else record), "fine"),
    }
    for name, log in forms.items():
        (rig.dir / "payloads.jsonl").write_text(
            "".join(json.dumps({"log": log(n)}) + "\n" for n in range(RECORDS))
        )
        rig.cli(
            "import",
            "--region",
            name,
            rig.dir / "vectors.npy",
            "--payloads",
            rig.dir / "payloads.jsonl",
        )
        tablet = rig.tablet(name, node.url, name)
        tablet.sync()
        tablet.settle()
        answers = [tablet.call("POST", "/v1/search", {"text": "fine"}) for _ in range(21)]
        assert all(len(answer["hits"]) == 10 for answer in answers)
        size = sum(file.stat().st_size for file in (rig.dir / name).rglob("*") if file.is_file())
        figures[name] = (
            statistics.median(answer["took_us"] for answer in answers) / 1000,
            size / 1e6,
        )
    print("; ".join(f"as a {name}: {ms:.1f} ms, {mb:.0f} MB" for name, (ms, mb) in figures.items()))
    return figures["map"][0] > max(15, 10 * figures["list"][0])


staged(main)
