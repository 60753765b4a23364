"""Writes the payloads and queries of the word index's benchmark, and times SQLite's FTS5 on them.

    python -m tools.words data/text/base.txt data/words
    cargo bench -p cellsync-index --bench words -- data/words

Each payload has an asset code and a real sentence, and one in ten has a part number. Each query is
made from one payload, and counts as found if that record is in its top ten.
"""

import argparse
import json
import random
import re
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

QUERIES_PER_KIND = 200
Payload = dict[str, Any]


def make_payload(sentence: str, rng: random.Random) -> Payload:
    part = f" P/N {rng.randrange(10_000, 100_000)}-{rng.randrange(1000):03}"
    return {
        "asset": f"{rng.choice(['ARR', 'BRK', 'POL', 'TRF'])}-{rng.randrange(10_000_000):07}",
        "crew": rng.randrange(100),
        "day": f"2025-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}",
        "kind": rng.choice(["photo", "manual", "fault note"]),
        "note": sentence + (part if rng.random() < 0.1 else ""),
    }


def make_queries(payload: Payload, rng: random.Random) -> Iterator[tuple[str, str]]:
    """Yields each kind's name and text, for a payload that has a part number."""
    asset, (sentence, part) = payload["asset"], payload["note"].rsplit(" P/N ", 1)
    words = re.findall(r"[^\W_]+", sentence)
    at = rng.randrange(4, len(asset))

    def some(count: int) -> str:
        return " ".join(rng.sample(words, min(count, len(words))))

    yield "an asset code", asset
    yield "a part number", f"P/N {part}"
    yield "a code with a typo", f"{asset[:at]}{(int(asset[at]) + 1) % 10}{asset[at + 1 :]}"
    yield "a code and two words", f"{some(2)} {asset}"
    yield "one word", some(1)
    yield "three words", some(3)
    yield "six words", some(6)
    yield "a whole sentence", sentence


def write(sentences: list[str], records: int, folder: Path) -> None:
    rng = random.Random(0)
    with_parts = []
    with (folder / "payloads.jsonl").open("w", encoding="utf-8") as file:
        for row, sentence in enumerate(rng.sample(sentences, min(records, len(sentences)))):
            payload = make_payload(sentence, rng)
            print(json.dumps(payload, separators=(",", ":"), ensure_ascii=False), file=file)
            if payload["note"] != sentence:
                with_parts.append((row, payload))
    queries: dict[str, list[tuple[str, int]]] = {}
    for row, payload in rng.sample(with_parts, QUERIES_PER_KIND):
        for kind, text in make_queries(payload, rng):
            queries.setdefault(kind, []).append((text, row))
    (folder / "queries.json").write_text(json.dumps(list(queries.items())))


def time_fts5(folder: Path) -> None:
    """The table is in memory, holds no text, and is merged into one segment."""
    database = sqlite3.connect(":memory:")
    database.execute("create virtual table notes using fts5(text, content='')")
    started = time.process_time()
    with (folder / "payloads.jsonl").open(encoding="utf-8") as file:
        strings = ([it for it in json.loads(line).values() if isinstance(it, str)] for line in file)
        rows = enumerate(map(" ".join, strings))
        database.executemany("insert into notes(rowid, text) values (?, ?)", rows)
    database.execute("insert into notes(notes) values ('optimize')")
    (size,) = database.execute("select sum(length(block)) from notes_data").fetchone()
    print(f"filled in {time.process_time() - started:.1f} s; FTS5 takes {size / 1e6:.0f} MB")
    print("| Query | p50, ms | p99, ms | Found |")
    for kind, queries in json.loads((folder / "queries.json").read_text()):
        times, found = [], 0
        for text, row in queries:
            any_word = " OR ".join(f'"{word}"' for word in text.replace('"', " ").split()) or '""'
            started = time.perf_counter()
            best = "select rowid from notes(?) order by rank limit 10"
            found += (row,) in database.execute(best, [any_word]).fetchall()
            times.append((time.perf_counter() - started) * 1e3)
        p50, p99 = (sorted(times)[(len(times) - 1) * rank // 100] for rank in (50, 99))
        print(f"| {kind} | {p50:.2f} | {p99:.2f} | {found / len(times):.2f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sentences", type=Path, help="a text file with one on each line")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--records", type=int, default=2_000_000)
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    sentences = options.sentences.read_text(encoding="utf-8").splitlines()
    write(sentences, options.records, options.folder)
    time_fts5(options.folder)


if __name__ == "__main__":
    main()
