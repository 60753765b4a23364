"""The example, with its real model."""

import subprocess
import sys
from pathlib import Path

EXAMPLE = Path(__file__).parents[3] / "examples" / "manual_search.py"


def test_the_example_finds_the_manual_and_its_own_note() -> None:
    output = subprocess.check_output([sys.executable, EXAMPLE], text=True)
    memory, gate = (answer.splitlines()[1] for answer in output.split("microseconds)")[1:])
    assert "[objects]" in memory
    assert "[note] The gate" in gate
    assert "Offline, 1 note waits" in output
    assert output.count("The cloud has tablet-1/") == 1
