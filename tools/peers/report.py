"""Turns the measurements into the tables and the plot of the docs."""

import re
from collections.abc import Iterable
from pathlib import Path
from statistics import median
from typing import Any

Results = dict[str, dict[str, Any]]
Point = dict[str, Any]

OURS = "cellsync"
TABLET_MB = 1000
GENERATED = re.compile(r"(<!-- results -->\n).*(<!-- end of results -->)", re.DOTALL)


def table(header: str, rows: Iterable[Iterable[object]]) -> str:
    columns = header.split(" | ")
    lines = [columns, ["---"] * len(columns), *rows]
    return "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)


def reached(point: Point) -> bool:
    # Searched alone or in a batch, a peer can differ by a few hits in 20,000.
    return bool(point["recall"] >= point["target"] - 0.0005)


def summary_row(name: str, points: list[Point]) -> list[object]:
    ours, *rivals = points
    figures = ("p50_us", "p99_us")
    times = " / ".join(f"{median(ours[figure]):,.0f}" for figure in figures)
    row: list[object] = [name, f"{ours['recall']:.3f}", times]
    for goal in ("equal", "promised"):
        able = [point for point in rivals if point["goal"] == goal and reached(point)]
        best = [min((median(p[figure]), p["engine"]) for p in able) for figure in figures]
        engines = " / ".join(dict.fromkeys(engine for _, engine in best))
        ratios = (median(ours[f]) / time for f, (time, _) in zip(figures, best, strict=True))
        at = f"at {able[0]['target']:.3f}: " if goal == "equal" else ""
        row.append(f"{at}{' / '.join(f'{time:,.0f}' for time, _ in best)} ({engines})")
        row.append(f"**{' / '.join(f'{ratio:.2f}' for ratio in ratios)}**")
    return row


def timing_row(point: Point) -> list[object]:
    spans = (f"{median(point[f]):,.0f} ({max(point[f]):,.0f})" for f in ("p50_us", "p99_us"))
    recall = f"{point['recall']:.3f}" + ("" if reached(point) else " (its most)")
    return [
        point["engine"],
        "" if point["engine"] == OURS else f"{point['target']:.3f}",
        point["setting"],
        recall,
        *spans,
    ]


def cost_row(engine: str, cost: dict[str, float]) -> list[object]:
    return [
        engine,
        f"{cost['memory_mb']:,.0f}",
        f"{cost['disk_mb']:,.0f}",
        f"{cost['build_s']:,.0f}",
        f"{1000 * cost['open_s']:,.0f}",
        "yes" if cost["memory_mb"] <= TABLET_MB else "no",
    ]


def markdown(results: Results) -> str:
    parts = [
        table(
            "Set | Recall | p50 / p99 µs | Best peer | Ratio | At only 0.95 | Ratio",
            (summary_row(name, result["points"]) for name, result in results.items()),
        ),
        "![Recall against latency](peers.png)\n",
    ]
    for name, result in results.items():
        points = [
            p for goal in ("equal", "promised") for p in result["points"] if p["goal"] == goal
        ]
        parts += [
            f"### {name}\n",
            table(
                "Engine | Tuned to recall | Setting | Recall | p50 µs (worst) | p99 µs (worst)",
                map(timing_row, points),
            ),
            table(
                "Engine | Memory MB | Disk MB | Build s | Open ms | Within 1 GB",
                (cost_row(*item) for item in result["costs"].items()),
            ),
        ]
    return "\n".join(parts)


def plot(results: Results, path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(3.4 * len(results), 7), layout="constrained")
    grid = figure.subplots(2, len(results), squeeze=False, sharex="col", sharey=True)
    for column, (name, result) in zip(grid.T, results.items(), strict=True):
        column[0].set_title(name)
        column[1].set_xlabel("recall@10")
        for axes, field in zip(column, ("p50_us", "p99_us"), strict=True):
            for engine in result["costs"]:
                points = (p for p in result["points"] if p["engine"] == engine)
                curve = sorted((p["recall"], median(p[field])) for p in points)
                style = (
                    {"marker": "*", "ms": 16, "c": "black"} if engine == OURS else {"marker": "."}
                )
                axes.semilogy(*zip(*curve, strict=True), label=engine, **style)
            axes.grid(alpha=0.3, which="both")
    grid[0, 0].set_ylabel("p50, µs")
    grid[1, 0].set_ylabel("p99, µs")
    figure.legend(*grid[0, 0].get_legend_handles_labels(), loc="outside upper center", ncols=6)
    figure.savefig(path, dpi=90)


def write(results: Results, page: Path) -> None:
    """Replaces the generated part of `page`, and draws the plot beside it."""
    tables = markdown(results)
    page.write_text(GENERATED.sub(lambda old: old[1] + tables + old[2], page.read_text()))
    plot(results, page.with_suffix(".png"))
