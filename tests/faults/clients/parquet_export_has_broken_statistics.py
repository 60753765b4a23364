"""A Parquet export of payloads with accents, Cyrillic or Chinese can't be read by DuckDB 1.4.

The footer keeps the least and the greatest payload of each row group, cut to 64 bytes. The column
is marked as JSON, and the cut falls inside a character, so the footer has invalid UTF-8. Parquet
requires such a value to be valid for the column's type. DuckDB 1.4.1 checks that, and fails even a
plain `select *` with "Invalid string encoding found in Parquet file".

Right: the column has no statistics, or ones that are valid UTF-8.
With CONTROL=1 the notes are in English.
"""

import os

import pyarrow.parquet as pq
from bucket import staged, vectors

NOTE = "Утечка масла из-под крышки бака трансформатора, нужен осмотр"
if os.environ.get("CONTROL"):
    NOTE = "Oil leaks from under the lid of the transformer's tank, and it needs an inspection"


def main(rig, _):
    node = rig.node()
    records = [
        {"id": str(n), "vector": v, "payload": {"notes": f"{NOTE} {n}"}}
        for n, v in enumerate(vectors(50))
    ]
    node.change("north", upsert=records)
    rig.cli("export", "--region", "north", rig.dir / "north.parquet")
    footer, broken = pq.ParquetFile(rig.dir / "north.parquet").metadata, []
    assert footer.num_rows == len(records)
    for group in map(footer.row_group, range(footer.num_row_groups)):
        for column in map(group.column, range(group.num_columns)):
            if (
                column.physical_type == "BYTE_ARRAY"
                and column.is_stats_set
                and column.statistics.has_min_max
            ):
                for value in (column.statistics.min_raw, column.statistics.max_raw):
                    try:
                        value.decode()
                    except UnicodeDecodeError:
                        broken.append(f"{column.path_in_schema} ends in {value[-3:]}")
    print(
        f"the footer has statistics that are not UTF-8: {broken}"
        if broken
        else "the footer's statistics are UTF-8"
    )
    return bool(broken)


staged(main)
