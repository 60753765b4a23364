"""A Parquet import silently drops the first level of a data frame's index of two levels.

`pd.concat({"north": a, "south": b}).to_parquet(...)` has the site only in that level. It becomes
neither the id nor a field, while the second level, which only counts rows, is kept.

Right: the site is in each record's id or payload, or the file is refused. With CONTROL=1 the levels
have names. It needs pandas and pyarrow.
"""

import os

import pandas as pd
from bucket import attempt, last_line, staged, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def main(rig, _):
    rig.node()
    sites = {
        site: pd.DataFrame({"vector": list(vectors(5, seed=at))})
        for at, site in enumerate(["north", "south"])
    }
    pd.concat(sites, names=["site", "row"] if CONTROL else None).to_parquet(rig.dir / "in.parquet")
    code, said = attempt(rig, "import", "--region", "r", "in.parquet")
    if code:
        assert code == 1, said
        assert "index" in said, said
        print(f"refused: {last_line(said)}")
        return 0
    rig.cli("export", "--region", "r", rig.dir / "out.jsonl")
    kept = sum("north" in line or "south" in line for line in (rig.dir / "out.jsonl").open())
    print(f"it said {said!r}, and {kept} of 10 records have their site")
    return kept != 10


staged(main)
