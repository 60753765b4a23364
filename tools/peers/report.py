"""Turns the measurements of one set into Markdown tables."""

from collections.abc import Iterable
from statistics import median
from typing import Any

from .measure import TARGET_RECALL

Point = dict[str, Any]

FIGURES = ("p50_us", "p99_us")
TABLET_MB = 1000


def table(header: str, rows: Iterable[Iterable[object]]) -> str:
    columns = header.split(" | ")
    lines = [columns, ["---"] * len(columns), *rows]
    return "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)


def reached(point: Point) -> bool:
    # Searched alone or in a batch, a peer can differ by a few hits in 20,000.
    return bool(point["recall"] >= point["target"] - 0.0005)


def summary_row(kind: str, points: list[Point]) -> list[object]:
    ours, *rivals = points
    times = " / ".join(f"{median(ours[figure]):,.0f}" for figure in FIGURES)
    row: list[object] = [kind, f"{ours['recall']:.3f}", times]
    for goal in ("fixed", "equal"):
        able = [point for point in rivals if point["goal"] == goal and reached(point)]
        if not able:
            row += ["no peer reaches it", ""]
            continue
        best = [min((median(p[figure]), p["engine"]) for p in able) for figure in FIGURES]
        engines = " / ".join(dict.fromkeys(engine for _, engine in best))
        ratios = (median(ours[f]) / time for f, (time, _) in zip(FIGURES, best, strict=True))
        row.append(f"{' / '.join(f'{time:,.0f}' for time, _ in best)} ({engines})")
        row.append(f"**{' / '.join(f'{ratio:.2f}' for ratio in ratios)}**")
    return row


def timing_row(kind: str, point: Point) -> list[object]:
    spans = (f"{median(point[f]):,.0f} ({max(point[f]):,.0f})" for f in FIGURES)
    recall = f"{point['recall']:.3f}" + ("" if reached(point) else " (its most)")
    target = "" if point["goal"] == "ours" else f"{point['target']:.3f}"
    return [kind, point["engine"], target, point["setting"], recall, *spans]


def cost_row(engine: str, cost: dict[str, float]) -> list[object]:
    return [
        engine,
        f"{cost['memory_mb']:,.0f}",
        f"{cost['disk_mb']:,.0f}",
        f"{cost['build_s']:,.0f}",
        f"{1000 * cost['open_s']:,.0f}",
        "yes" if cost["memory_mb"] <= TABLET_MB else "no",
    ]


def markdown(name: str, result: dict[str, Any]) -> str:
    kinds = result["kinds"].items()
    parts = [
        f"### {name}\n",
        table(
            f"Queries | Recall | p50 / p99 µs | Best peer at {TARGET_RECALL} | Ratio"
            " | Best peer at our recall | Ratio",
            (summary_row(kind, points) for kind, points in kinds),
        ),
        table(
            "Queries | Engine | Tuned to | Setting | Recall | p50 µs (worst) | p99 µs (worst)",
            (timing_row(kind, point) for kind, points in kinds for point in points),
        ),
        table(
            "Engine | Memory MB | Disk MB | Build s | Open ms | Within 1 GB",
            (cost_row(*item) for item in result["costs"].items()),
        ),
    ]
    return "\n".join(parts)
