"""The numbered procedures of docs/restores.md, and what the commands in them print."""

import json
import re
from dataclasses import dataclass
from pathlib import Path

PAGE = Path(__file__).resolve().parents[3] / "docs/restores.md"


@dataclass
class Step:
    text: str
    """All its words on one line, without the targets of links."""

    def commands(self) -> list[list[str]]:
        """The arguments of each command that it has an operator run on a store."""
        return [it.split() for it in re.findall(r"cellsync (\w+ --store [^`]+)", self.text)]


def procedures() -> dict[str, list[Step]]:
    """The steps under each heading that has any."""
    found = {}
    for section in re.split(r"^#+ ", PAGE.read_text(), flags=re.MULTILINE):
        steps = re.findall(r"^\d+\. (.*(?:\n   .*)*)", section, flags=re.MULTILINE)
        plain = (re.sub(r"\[(.*?)\]\(.*?\)", r"\1", " ".join(it.split())) for it in steps)
        if steps:
            found[section.partition("\n")[0]] = [Step(text) for text in plain]
    return found


def left_out(printed: str) -> list[dict]:
    """The writes that a restore has told its operator not to repeat."""
    return [json.loads(it) for it in re.findall(r"^leave out: (.*)", printed, flags=re.MULTILINE)]


def is_left_out(printed: str, region: str, id_: str | None, version: int) -> bool:
    """Whether one of those is the write to an id that made `version`."""
    return any(
        it["region"] == region
        and it.get("id", id_) == id_
        and it.get("after_version", 0) < version < it.get("before_version", 2**64)
        for it in left_out(printed)
    )
