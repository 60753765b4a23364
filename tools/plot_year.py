"""Draw what the year in fast motion printed, as one picture with a panel for each measure."""

import argparse
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

MEGABYTE = 1e6
PROMISED_RECALL = 0.95
RECALL = "Recall@10, the lower of at once and settled"
# A first download is hundreds of times a week's traffic, and would flatten these lines.
DOWNLOADED = "Downloaded in the week, MB"
WRITTEN = "Written in the week, MB"


def weekly_megabytes(line: dict[str, Any], field: str) -> float:
    """Add up what a week's changes and its retrain took."""
    return float(line["reading"][field] + line["retrain"][field]) / MEGABYTE


PANELS: dict[str, Callable[[dict[str, Any]], float]] = {
    RECALL: lambda line: min(line["recall"], line["settled_recall"]),
    "p99 of the week's queries, ms": lambda line: line["times"]["p99_us"] / 1e3,
    "p50 of the week's queries, ms": lambda line: line["times"]["p50_us"] / 1e3,
    "p99 on the first topics, ms": lambda line: line["first_topics"]["p99_us"] / 1e3,
    "Heap when idle, MB": lambda line: line["reading"]["heap_bytes"] / MEGABYTE,
    "Heap at its peak, MB": lambda line: line["reading"]["peak_heap_bytes"] / MEGABYTE,
    "Disk, MB": lambda line: (
        (line["reading"]["index_bytes"] + line["reading"]["capture_bytes"]) / MEGABYTE
    ),
    DOWNLOADED: lambda line: weekly_megabytes(line, "received_bytes"),
    WRITTEN: lambda line: weekly_megabytes(line, "written_bytes"),
}


def main() -> None:
    """Read the lines of JSON and write the picture."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lines", type=Path, help="the output of `trials year`")
    parser.add_argument("picture", type=Path, help="an .svg or .png file to write")
    arguments = parser.parse_args()
    lines = [json.loads(line) for line in arguments.lines.read_text().splitlines()]

    plt.rcParams["svg.fonttype"] = "none"
    figure, grid = plt.subplots(3, 3, figsize=(12, 8), sharex=True, layout="constrained")
    for panel, (title, value) in zip(grid.flat, PANELS.items(), strict=True):
        for fresh, style, label in [(False, "-", "never rebuilt"), (True, "o", "fresh build")]:
            shown = [line for line in lines if line["fresh"] == fresh]
            if title in (DOWNLOADED, WRITTEN):
                shown = [line for line in shown if line["week"] > 0 and not fresh]
            panel.plot(
                [line["week"] for line in shown], list(map(value, shown)), style, label=label
            )
        panel.set_title(title)
        panel.grid(alpha=0.3)
        if title == RECALL:
            panel.axhline(PROMISED_RECALL, color="gray", linestyle=":", label="promised")
            panel.set_ylim(min(0.94, panel.get_ylim()[0]), 1)
            panel.legend()
        else:
            panel.set_ylim(0, panel.get_ylim()[1] * 1.15)
    figure.supxlabel("Week")
    figure.savefig(arguments.picture)


if __name__ == "__main__":
    main()
