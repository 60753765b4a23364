"""`cellsync import`, on files that could be read in two ways."""

import json
import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cellsync import Device
from cellsync.cloud import Cloud

pytestmark = pytest.mark.usefixtures("cloud")


def payloads(path: Path, *options: str | Path) -> dict[str, Any]:
    """The payloads by id, once `path` is imported into a new region."""
    out = path.with_name(f"out{len(list(path.parent.iterdir()))}.jsonl")
    for arguments in (["import", path, *options], ["export", out]):
        command = ["cellsync", *map(str, arguments), "--region", out.stem]
        done = subprocess.run(command, capture_output=True, text=True, timeout=100)
        if done.returncode != 0:
            raise ValueError(done.stderr)
    return {row["id"]: row["payload"] for row in map(json.loads, out.read_bytes().splitlines())}


def column(folder: Path, delimiter: str, cells: list[str], *options: str) -> list[Any]:
    frame = pd.DataFrame({"x": cells, "vector": "[1.5, 2]"})
    frame.to_csv(path := folder / "a.csv", index=False, sep=delimiter)
    return [payload["x"] for _, payload in sorted(payloads(path, *options).items())]


@pytest.mark.parametrize(
    ("delimiter", "cells"),
    [
        (";", ["110.000", "400"]),
        (";", ["1.234", "-12.345"]),
        (";", ["110.000", "1.100.000", "2.000.000"]),
        ("\t", ["110.000", "400"]),
        (",", ["1.1", "1.2", "1.10"]),
        (",", ["2.0", "2.00", "2.1"]),
        (",", ["12E3", "1E3", "1000"]),
    ],
)
def test_a_column_with_two_readings_needs_a_choice(
    tmp_path: Path, delimiter: str, cells: list[str]
) -> None:
    with pytest.raises(ValueError, match=r'"x".*line \d.*--text-fields'):
        column(tmp_path, delimiter, cells)
    assert column(tmp_path, delimiter, cells, "--text-fields", "x") == cells


@pytest.mark.parametrize(
    "cells",
    [
        ["[rust, leak]", "[big dent]"],
        ["[REDACTED]", "[dent]"],
        ["{rust,leak}", "{dent}"],
        ["[{'part': 'seal', 'ok': False}]"],
        ["[np.float64(1.5)]"],
        ["['rust' 'leak', 'dent']"],
        ["['a' 'b' 'c' ... 'x' 'y' 'z']"],
        ["[ True False]"],
        ["('rust', 'leak')"],
        ["7"],
    ],
)
def test_a_column_that_is_named_as_lists_must_be_readable(tmp_path: Path, cells: list[str]) -> None:
    with pytest.raises(ValueError, match=r'line \d.*"x".*json.dumps'):
        column(tmp_path, ",", cells, "--list-fields", "x")
    assert column(tmp_path, ",", cells) == ([7] if cells == ["7"] else cells)


@pytest.mark.parametrize("cells", [["['a']", "-"], ["-", "['a']"], ["-", "a"]])
def test_any_text_in_brackets_is_noted(tmp_path: Path, cells: list[str]) -> None:
    pd.DataFrame({"x": cells, "vector": "[1.5, 2]"}).to_csv(path := tmp_path / "a.csv", index=False)
    command = ["cellsync", "import", str(path), "--region", "r", "--dry-run"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=100, check=True)
    assert ('the column "x" is read as text' in done.stderr) == ("['a']" in cells)


def test_a_cell_is_a_list_only_if_it_is_json_or_its_column_is_named(tmp_path: Path) -> None:
    assert column(tmp_path, ",", ['["a"]', "[]"]) == [["a"], []]
    cells = ["['a']", "{'b': 1}", '["c"]', ""]
    assert column(tmp_path, ",", cells) == [*cells[:3], None]
    assert column(tmp_path, ",", cells, "--list-fields", "x") == [["a"], {"b": 1}, ["c"], None]
    with pytest.raises(ValueError, match='no column "y"'):
        column(tmp_path, ",", cells, "--list-fields", "y")


def test_other_cells_may_settle_a_columns_reading(tmp_path: Path) -> None:
    assert column(tmp_path, ";", ["110.000", "0.125"]) == [110, 0.125]
    assert column(tmp_path, "\t", ["110.000", "52.520"]) == [110, 52.52]
    assert column(tmp_path, ",", ["1.10", "1.2", "2.0", "2"]) == [1.1, 1.2, 2, 2]
    assert column(tmp_path, ",", ["1e21", "0.5"]) == [1e21, 0.5]
    notes = ["[URGENT] leak, north side [JS]", "[LOW] rust [AB]"]
    for texts in (notes, ["{3F2504E0-4F89}", "{7C9E6679-7425}"], ["[a, b]", "plain", "words"]):
        assert column(tmp_path, ",", texts) == texts


@pytest.mark.parametrize(
    "ids",
    ['asset\na\n""\nc\n', "0\na\n\nc\n", 'asset\na\nb\n""\n', "asset\np1\np2\n\n", "asset\na\nb"],
)
def test_a_heading_does_not_make_up_for_a_missing_id(tmp_path: Path, ids: str) -> None:
    np.save(path := tmp_path / "a.npy", np.eye(3))
    for name in ("ids.csv", "ids.txt"):
        (beside := tmp_path / name).write_text(ids)
        with pytest.raises(ValueError, match="make its first line `id`"):
            payloads(path, "--ids", beside)
    for clear, *flags in (("\np1\np2\np3\n\n", "--no-ids-heading"), ("id\np1\n\np2\np3\n",)):
        beside.write_text(clear)
        assert sorted(payloads(path, "--ids", beside, *flags)) == ["p1", "p2", "p3"]


def test_nothing_goes_by_the_order_of_parts_that_have_two(tmp_path: Path) -> None:
    def folder(name: str, digits: int, *, has_ids: bool = False) -> Path:
        (parts := tmp_path / name).mkdir()
        for n in range(11):
            frame = pd.DataFrame({"vector": [[1, n**2]]} | ({"id": [n]} if has_ids else {}))
            frame.to_parquet(parts / f"part-{n:0{digits}}.parquet", index=False)
        return parts

    (lines := tmp_path / "lines.txt").write_text("".join(f"{n}\n" for n in range(11)))
    (ids := tmp_path / "ids.txt").write_text("id\n" + lines.read_text())
    bare, named = folder("bare", 1), folder("named", 1, has_ids=True)
    for path, flags in ((bare, []), (bare, ["--ids", ids]), (named, ["--payloads", lines])):
        with pytest.raises(ValueError, match=r"part-10.*part-2"):
            payloads(path, *map(str, flags))
    assert len(payloads(named)) == len(payloads(folder("padded", 2), "--ids", ids)) == 11


def test_an_id_whose_point_may_mark_thousands_is_refused(tmp_path: Path) -> None:
    (path := tmp_path / "a.csv").write_text("id;vector\n999;[1, 2]\n110.000;[2, 1]\n")
    with pytest.raises(ValueError, match="may mark thousands"):
        payloads(path)
    path.write_text("id;vector\n0.000;[1, 2]\n110.000;[2, 1]\n")
    assert sorted(payloads(path, "--float-ids=whole")) == ["0", "110"]


def test_no_lines_are_matched_with_partitioned_rows(tmp_path: Path) -> None:
    frame = pd.DataFrame({"vector": [[1, 2], [2, 1]], "kind": ["b", "a"]})
    frame.to_parquet(parts := tmp_path / "parts", partition_cols=["kind"], index=False)
    (lines := tmp_path / "lines.txt").write_text("1\n2\n")
    for flags in (["--no-ids-heading", "--ids"], ["--payloads"]):
        with pytest.raises(ValueError, match="partitioning"):
            payloads(parts, *flags, lines)


def test_a_partitioned_frames_default_index_gives_no_other_row_its_id(tmp_path: Path) -> None:
    frame = pd.DataFrame({"vector": [[1, 2], [2, 1]], "kind": ["b", "a"]})
    frame.to_parquet(tmp_path / "lost", partition_cols=["kind"])
    with pytest.raises(ValueError, match="index=True"):
        payloads(tmp_path / "lost")
    frame.to_parquet(tmp_path / "kept", partition_cols=["kind"], index=True)
    assert payloads(tmp_path / "kept") == {"0": {"kind": "b"}, "1": {"kind": "a"}}


@pytest.mark.parametrize(
    ("name", "bays"),
    [(code, ["0", code]) for code in ("12E3", "3E-2", "NA", "None", "1 ", "A ")]
    + [("nan", [0, None]), ("null", [0, None]), ("1.0E-4", [0, 1e-4]), ("1e-07", [0, 1e-7])],
)
def test_a_folders_code_stays_text_beside_a_number(
    tmp_path: Path, name: str, bays: list[object]
) -> None:
    for bay in ("0", name):
        (part := tmp_path / "parts" / f"bay={bay}").mkdir(parents=True)
        pd.DataFrame({"vector": [[1, 2]]}).to_parquet(part / "0.parquet", index=False)
    assert payloads(tmp_path / "parts") == {"0": {"bay": bays[0]}, "1": {"bay": bays[1]}}


def test_folders_that_spell_one_number_in_two_ways_are_text(tmp_path: Path) -> None:
    for version in ("1.1", "1.10"):
        (part := tmp_path / "parts" / f"firmware={version}").mkdir(parents=True)
        pd.DataFrame({"vector": [[1, 2]]}).to_parquet(part / "0.parquet", index=False)
    assert payloads(tmp_path / "parts") == {"0": {"firmware": "1.1"}, "1": {"firmware": "1.10"}}


@pytest.mark.parametrize("key", ["north", 2024])
def test_every_level_of_an_index_is_kept(tmp_path: Path, key: str | int) -> None:
    frame = pd.concat({key: pd.DataFrame({"vector": [[1, 2]]})})
    for saved in (frame, frame.assign(id=0)):
        saved.to_parquet(path := tmp_path / "a.parquet")
        assert payloads(path) == {"0": {"__index_level_0__": key, "__index_level_1__": 0}}


def test_a_deeply_nested_npy_header_is_refused(tmp_path: Path) -> None:
    header = b"{'descr': %b, 'fortran_order': False, 'shape': (1, 2)}\n" % (b"[" * 40 + b"]" * 40)
    start = b"\x93NUMPY\x01\x00" + len(header).to_bytes(2, "little")
    (path := tmp_path / "a.npy").write_bytes(start + header + bytes(8))
    with pytest.raises(ValueError, match="nested"):
        payloads(path)


def test_lists_are_read_as_python_and_numpy_print_them(tmp_path: Path) -> None:
    values: list[Any] = [
        ["a, b", "it's", "nan"],
        [None, "x"],
        {"a": None, "b": "y"},
        [[1, 2], [3, 4]],
    ]
    cells = [str(np.array(values[0])), str(values[1]), "{'a': nan, 'b': 'y'}"]
    cells.append(str(np.array(values[3])))
    assert column(tmp_path, ",", cells, "--list-fields", "x") == values
    pd.DataFrame({"x": cells, "vector": [[1, 2]] * 4}).to_parquet(path := tmp_path / "a.parquet")
    with pytest.raises(ValueError, match="--list-fields is for CSV"):
        payloads(path, "--list-fields", "x")


@pytest.mark.parametrize("form", ["parquet", "csv", "json"])
def test_exported_payloads_come_back_from_a_data_frame(
    cloud: Cloud, tmp_path: Path, form: str
) -> None:
    old = dict(enumerate(['a "b"\nc', "17", 17, True, ["dent"], {"a": 1}, '{"a": 1}', None]))
    cloud.upsert("old", list(map(str, old)), [[1, 2]] * len(old), list(old.values()))
    export = ["cellsync", "export", "--region=old", "--no-vectors", str(tmp_path / "old.parquet")]
    subprocess.run(export, capture_output=True, timeout=100, check=True)
    vectors, path = [[2.0, 1.0]] * len(old), tmp_path / f"new.{form}"
    frame = pd.read_parquet(export[-1]).assign(vector=vectors)
    options = {"orient": "records", "lines": True} if form == "json" else {"index": False}
    getattr(frame, f"to_{form}")(path, **options)
    with pytest.raises(ValueError, match="--json-payloads"):
        payloads(path)
    expected = {str(id_): payload for id_, payload in old.items()}
    assert payloads(path, "--json-payloads") == expected
    assert payloads(path, "--text-fields", "payload")["4"] == '["dent"]'

    still_marked = pq.read_table(export[-1]).append_column("vector", pa.array(vectors))
    pq.write_table(still_marked, path := tmp_path / "marked.parquet")
    assert payloads(path) == payloads(path, "--json-payloads") == expected


def test_one_plain_text_shows_that_payloads_are_not_json(tmp_path: Path) -> None:
    frame = pd.DataFrame({"payload": ["17", "rust"], "vector": [[1, 2]] * 2})
    frame.to_parquet(path := tmp_path / "a.parquet")
    assert payloads(path) == {"0": "17", "1": "rust"}
    with pytest.raises(ValueError, match=r"row 1.*is not JSON"):
        payloads(path, "--json-payloads")


def test_an_ids_file_with_its_heading_twice_is_refused(tmp_path: Path) -> None:
    np.save(path := tmp_path / "a.npy", np.eye(2))
    (ids := tmp_path / "ids.csv").write_text("id,id\n1,a\n2,b\n")
    with pytest.raises(ValueError, match="two columns"):
        payloads(path, "--ids", ids)


def test_tablets_rows_pass_a_review_unasked_only_as_records_or_corrections(
    cloud: Cloud, tmp_path: Path
) -> None:
    def needs_consent(id_: str, vector: list[float]) -> bool:
        (path := tmp_path / "a.jsonl").write_text(json.dumps({"id": id_, "vector": vector}))
        command = ["cellsync", "import", str(path), "--region=r", "--overwrite", "--dry-run"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=100)
        assert (done.returncode != 0) == ("--share-captures" in done.stderr), done.stderr
        return done.returncode != 0

    cloud.set_collection(2, dtype="f16")
    subprocess.run(["cellsync", "collection", "--captures", "hold"], timeout=100, check=True)
    token = cloud.enroll("t", "r")
    assert needs_consent("t/held", [0.1, 0.7])
    cloud.upsert("r", ["t/record"], [[1, 2]])
    with Device.open(tmp_path / "t", cloud=cloud.url, token=token) as device:
        device.add([[0.1, 0.7]], keys=["held"])
        device.sync()
    assert needs_consent("t/held", [0.1, 0.7])
    assert needs_consent("t/unsent", [1, 2])
    for id_ in ("t/held", "t/record", "manuals/7"):
        assert not needs_consent(id_, [1, 2])


def test_categories_in_folders_names_are_text_or_refused(tmp_path: Path) -> None:
    def saved(*bays: str) -> Path:
        frame = pd.DataFrame({"bay": pd.Categorical(bays), "id": bays, "vector": [[1, 2]] * 2})
        frame.to_parquet(parts := tmp_path / bays[1], partition_cols=["bay"], index=False)
        return parts

    assert payloads(saved("1", "a")) == {"1": {"bay": "1"}, "a": {"bay": "a"}}
    with pytest.raises(ValueError, match=r"astype\(str\)"):
        payloads(saved("1", "2"))


def test_a_map_with_two_values_for_a_key_is_refused(tmp_path: Path) -> None:
    tags = pa.array([[("k", 1), ("k", 2)]], pa.map_(pa.string(), pa.int8()))
    pq.write_table(pa.table({"vector": [[1, 2]], "tags": tags}), path := tmp_path / "a.parquet")
    with pytest.raises(ValueError, match='"k" has two values'):
        payloads(path)


def test_a_float16_keeps_its_shortest_decimal(tmp_path: Path) -> None:
    depths, vectors = np.array([0.1, 3.14, 65504], "f2"), np.ones((3, 2))
    np.savez(npz := tmp_path / "a.npz", vector=vectors, depth=depths)
    table = pa.table({"vector": vectors.tolist(), "depth": depths})
    pq.write_table(table, parquet := tmp_path / "a.parquet")
    expected = {"0": {"depth": 0.1}, "1": {"depth": 3.14}, "2": {"depth": 65504}}
    assert payloads(npz) == payloads(parquet) == expected


def test_int96_timestamps_keep_their_nanoseconds(tmp_path: Path) -> None:
    def saved(**times: str) -> Path:
        columns = {name: np.array([np.datetime64(time)]) for name, time in times.items()}
        table, path = pa.table({"vector": [[1, 2]], **columns}), tmp_path / "a.parquet"
        pq.write_table(table, path, use_deprecated_int96_timestamps=True)
        return path

    fine, far = "2024-03-05T14:07:09.123456789", "9999-12-31T00:00:00"
    assert payloads(saved(at=fine)) == {"0": {"at": fine}}
    with pytest.raises(ValueError, match="both nanoseconds and years"):
        payloads(saved(at=fine, until=far))
