"""Draw what the year in fast motion printed, as one picture with a panel for each measure."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt

MEGABYTE = 1e6
# Each panel's title, the fields that it adds up, and their unit.
PANELS = [
    ("Recall@10", ["recall"], 1),
    ("Search p99, ms of processor time", ["p99_us"], 1e3),
    ("Search p50, ms of processor time", ["p50_us"], 1e3),
    ("Heap, MB", ["heap_bytes"], MEGABYTE),
    ("Disk, MB", ["index_bytes", "capture_bytes"], MEGABYTE),
    ("Downloaded in the week, MB", ["received_bytes"], MEGABYTE),
]
PROMISED_RECALL = 0.95


def main() -> None:
    """Read the lines of JSON and write the picture."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lines", type=Path, help="the output of the `year` example")
    parser.add_argument("picture", type=Path, help="an .svg or .png file to write")
    arguments = parser.parse_args()
    lines = [json.loads(line) for line in arguments.lines.read_text().splitlines()]

    plt.rcParams["svg.fonttype"] = "none"
    figure, grid = plt.subplots(2, 3, figsize=(12, 6), sharex=True, layout="constrained")
    for panel, (title, fields, unit) in zip(grid.flat, PANELS, strict=True):
        for fresh, style, label in [(False, "-", "never rebuilt"), (True, "o", "fresh build")]:
            shown = [line for line in lines if line["fresh"] == fresh]
            if fields == ["received_bytes"]:
                # A first download is hundreds of times a week's, and would flatten the line.
                shown = [line for line in shown if line["week"] > 0 and not fresh]
            values = [sum(line[field] for field in fields) / unit for line in shown]
            panel.plot([line["week"] for line in shown], values, style, label=label)
        panel.set_title(title)
        panel.grid(alpha=0.3)
        if fields == ["recall"]:
            panel.axhline(PROMISED_RECALL, color="gray", linestyle=":", label="promised")
            panel.set_ylim(0.94, 1)
            panel.legend()
        else:
            panel.set_ylim(0, panel.get_ylim()[1] * 1.15)
    figure.supxlabel("Week")
    figure.savefig(arguments.picture)


if __name__ == "__main__":
    main()
