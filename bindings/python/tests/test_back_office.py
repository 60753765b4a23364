"""Jobs and commands beside busy tablets, silent nodes and an operator's slips."""

import http.server
import json
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
import urllib3

from cellsync import ConflictError, Device, ForbiddenError, InvalidError
from cellsync.cloud import Cloud

ONE = np.ones((1, 16), np.float32)


@pytest.fixture
def tablet(cloud: Cloud, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Device]:
    monkeypatch.chdir(tmp_path)
    cloud.set_collection(16)
    cloud.upsert("north", ["a"], ONE)
    with Device.open(tmp_path / "t", cloud=cloud.url, token=cloud.enroll("t", "north")) as device:
        capture(device)
        yield device


def capture(tablet: Device, payload: object = None) -> None:
    tablet.add(ONE, payloads=[payload])
    tablet.sync()


def run(line: str, **variables: str) -> subprocess.CompletedProcess[str]:
    command, env = ["cellsync", *line.split()], os.environ | variables
    return subprocess.run(command, capture_output=True, text=True, env=env)


@contextmanager
def proxy(cloud: Cloud, before: Callable[[str, bytes], int | None]) -> Iterator[str]:
    """Calls `before` with each request's path and body. It may give a status to refuse it with."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if status := before(self.path, body):
                self.send_error(status)
                return
            url, headers = cloud.url + self.path, dict(self.headers)
            answer = urllib3.request(self.command, url, body=body, headers=headers, timeout=None)
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.data)

        def do_POST(self) -> None:
            self.do_GET()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_a_loop_over_a_busy_feed_or_audit_ends(cloud: Cloud, tablet: Device) -> None:
    capture(tablet)
    cursors = []
    for page in islice(cloud.captures("north", limit=1), 5):
        capture(tablet)
        cursors.append(page.next)
    assert len(cursors) == 3
    assert [len(page.captures) for page in cloud.captures("north", cursors[-1])] == [2]
    assert len([cloud.upsert("north", ["a"], ONE) for _ in islice(cloud.audit(), 5)]) == 1


@pytest.mark.parametrize(
    "line", ["export --region north --captures a.jsonl", "captures --region north", "audit"]
)
def test_a_command_ends_though_every_page_finds_more(
    cloud: Cloud, tablet: Device, line: str
) -> None:
    paths = []

    def write(path: str, _: bytes) -> None:
        paths.append(path)
        if len(paths) < 8:
            capture(tablet)
            cloud.upsert("north", ["a"], ONE)

    with proxy(cloud, write) as url:
        assert run(line, CELLSYNC_URL=url).returncode == 0
    assert len(paths) <= 3


def test_a_call_leaves_a_silent_node_for_the_next(
    cloud: Cloud, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("cellsync._http._FIRST_SILENCE_S", 0.5, raising=False)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        both = Cloud(f"http://127.0.0.1:{silent.getsockname()[1]},{cloud.url}")
        answers = []
        call = threading.Thread(target=lambda: answers.append(both.status()), daemon=True)
        call.start()
        call.join(100)
        assert answers


def test_a_job_exits_while_its_next_page_gets_no_answer(cloud: Cloud, tablet: Device) -> None:
    capture(tablet)
    job = "from cellsync.cloud import Cloud\n"
    job += "for page in Cloud().captures('north', limit=1, read_ahead=True): raise SystemExit(7)"
    over = threading.Event()

    def stall(path: str, _: bytes) -> None:
        if "after=" in path:
            over.wait()

    with proxy(cloud, stall) as url:
        env = os.environ | {"CELLSYNC_URL": url}
        assert subprocess.run([sys.executable, "-c", job], env=env, timeout=100).returncode == 7
        over.set()


def test_a_call_that_takes_no_body_refuses_fields(cloud: Cloud, tablet: Device) -> None:
    def status(method: str, path: str, body: str) -> int:
        headers = {"Authorization": f"Bearer {os.environ['CELLSYNC_ADMIN_KEY']}"}
        url = f"{cloud.url}/v1/{path}"
        return urllib3.request(method, url, body=body, headers=headers, timeout=None).status

    cloud.upsert("south", ["a"], ONE)
    cloud.create_key("job")
    for path in ("regions/south", "devices/t", "keys/job"):
        assert status("DELETE", path, '{"ids": ["b"]}') == 400
    assert status("POST", "retrain", '{"dry_run": true}') == 400
    assert status("GET", "regions/north/captures", "limit=1") == 400
    capture(tablet)
    for body in ("", "{}", "null"):
        assert status("GET", "regions/south/records/a", body) == 200


def test_an_enrolment_is_not_carried_out_by_a_different_one(cloud: Cloud, tablet: Device) -> None:
    roster, line = Path("fleet.csv"), "enroll --from fleet.csv --out tokens.csv"
    roster.write_text("name,region\nt,north\n")
    refused = run(f"{line} --replace", CELLSYNC_ADMIN_KEY=cloud.create_key(read_only=True))
    assert "403" in refused.stderr
    roster.write_text("name,region\nnew,north\n")
    assert run(line).stdout.startswith("enrolled 1 ")

    # This one's outcome is unknown, so it is kept.
    roster.write_text("name,region\nt,north\n")
    with proxy(cloud, lambda _, body: 500 if body else None) as url:
        assert "500" in run(f"{line} --replace", CELLSYNC_URL=url).stderr
    assert "other rows or options for t" in run(line).stderr
    capture(tablet)
    assert run(f"{line} --replace").returncode == 0


def test_commands_print_any_payload_as_harmless_json(tablet: Device) -> None:
    payload = {"$serde_json::private::RawValue": "\x9b2J\x7f"}
    capture(tablet, payload)
    like = "search --like a --like-region north"
    for line in ("captures --region north", like, f"{like} --region north"):
        assert json.dumps(payload, separators=(",", ":")) in run(line).stdout


@pytest.mark.usefixtures("tablet")
def test_a_search_sends_only_the_options_that_are_given(cloud: Cloud) -> None:
    bodies = []
    with proxy(cloud, lambda _, body: bodies.append(json.loads(body))) as url:
        assert run("search --region north --text leak -k 3", CELLSYNC_URL=url).returncode == 0
    assert bodies == [{"text": "leak", "k": 3}]


@pytest.mark.usefixtures("tablet")
def test_no_export_is_named_as_another_format(cloud: Cloud) -> None:
    for name in ("a.xlsx", "a.jsonl.zst", "a.H5", "a.tar.gz"):
        assert ".parquet or .jsonl" in run(f"export --region north {name}").stderr
        with pytest.raises(InvalidError, match="jsonl"):
            cloud.export("north", name)


@pytest.mark.usefixtures("tablet")
def test_a_parquet_export_has_no_bounds_of_payloads_to_cut(cloud: Cloud) -> None:
    cloud.upsert("north", ["a"], ONE, [{"note": "é" * 40}])
    run("export --region north a.parquet")
    assert not pq.read_metadata("a.parquet").row_group(0).column(2).is_stats_set


def correct(tablet: Device, key: str, payload: object) -> None:
    tablet.delete([f"t/{key}"])
    tablet.add(ONE, keys=[key], payloads=[payload])
    tablet.sync()


def test_a_capture_of_the_feed_is_promoted_itself_or_skipped(cloud: Cloud, tablet: Device) -> None:
    cloud.set_region("north", "hold")
    for key, payload in [("a", "old"), ("a", "new"), ("b", "old"), ("b", "new")]:
        correct(tablet, key, payload)
    _, old_a, new_a, old_b, new_b = [c for page in cloud.captures("north") for c in page.captures]
    assert cloud.promote("north", [old_a, new_b])[1:] == (["t/b"], ["t/a"])
    with pytest.raises(InvalidError, match="each id"):
        cloud.promote("north", [new_a, "t/b"])  # type: ignore[arg-type]
    (held,) = cloud.lookup("north", "t/a")
    assert held.order is not None
    assert held.order == new_a.order
    assert cloud.promote("north", [(held.id, held.order)]).promoted == ["t/a"]
    assert cloud.promote("north", old_b).skipped == ["t/b"]


@pytest.mark.parametrize("is_writer_old", [False, True])
def test_a_pages_ids_are_promoted_by_order_unless_the_writer_knows_none(
    cloud: Cloud, tablet: Device, monkeypatch: pytest.MonkeyPatch, is_writer_old: bool
) -> None:
    cloud.set_region("north", "hold")
    correct(tablet, "a", "held")
    call, asked = cloud._http.call, []

    def answer(method: str, path: str, /, **fields: object) -> object:
        asked.extend(fields)
        if is_writer_old and "captures" in fields:
            raise InvalidError("captures: unknown field `captures`, expected `ids` or `cursor`")
        return call(method, path, **fields)

    monkeypatch.setattr(cloud._http, "call", answer)
    for page in cloud.captures("north"):
        assert cloud.promote("north", "t/a", cursor=page.next).promoted == ["t/a"]
    assert asked == (["captures", "ids", "cursor"] if is_writer_old else ["captures"])


def test_a_conflict_is_listed_for_the_app_and_the_office_until_it_is_settled(
    cloud: Cloud, tablet: Device, tmp_path: Path
) -> None:
    token = cloud.enroll("u", "north")
    for folder in ("first", "spare"):
        with Device.open(tmp_path / folder, cloud=cloud.url, token=token, auto_sync=False) as it:
            it.add(ONE, keys=["k"], payloads=[folder])
    for folder in ("spare", "first"):
        with Device.open(tmp_path / folder, cloud=cloud.url, token=token) as it:
            shown = it.sync().conflicts
    assert [(one.id, one.region, one.has_lost) for one in shown] == [("u/k", "north", True)]
    reader = Cloud(cloud.url, cloud.create_key(read_only=True))
    assert [one.id for one in reader.conflicts("north")] == ["u/k"]
    (found,) = reader.lookup("north", "u/k", writes=True)
    assert [write.payload for write in found.writes or []] == ["first", "spare"]
    cloud.upsert("north", ["u/k"], ONE)
    assert reader.conflicts("north") == []


def test_a_read_only_key_looks_up_states_and_the_captures_that_lost(
    cloud: Cloud, tablet: Device
) -> None:
    cloud.set_region("north", "hold")
    for key, payload in [("fixed", "old"), ("fixed", "new"), ("gone", None)]:
        correct(tablet, key, payload)
    tablet.delete(["t/gone"])
    tablet.sync()
    reader = Cloud(cloud.url, cloud.create_key(read_only=True))
    found = reader.lookup("north", ["t/fixed", "a", "t/gone", "t/never", "a"])
    assert [one.state for one in found] == ["held", "record", "deleted", "unknown"]
    assert [one.payload for one in found] == ["new", None, None, None]
    assert [np.array_equal(ONE[0], one.vector) for one in found if one.vector is not None] == [1, 1]
    assert found[0].writes is None
    (fixed,) = reader.lookup("north", "t/fixed", writes=True)
    writes = [(write.kind, write.payload) for write in fixed.writes or []]
    assert writes[-3:] == [("add", "old"), ("delete", None), ("add", "new")]


def test_a_reviewer_lists_and_exports_but_cannot_delete(cloud: Cloud, tmp_path: Path) -> None:
    cloud.upsert("north", ["a", "b", "c"], ONE.repeat(3, 0), [{"n": 1}, {"n": 2}, None])
    reviewer = Cloud(cloud.url, cloud.create_key("desk", reviewer=True))
    assert list(reviewer.records("north", {"n": {"gt": 1}})) == [("b", {"n": 2})]
    assert reviewer.count("north", {"n": 1}, by="n")["groups"] == [{"value": 1, "count": 1}]
    with pytest.raises(ForbiddenError, match="reviewer"):
        reviewer.delete("north", "a")

    reviewer.export("north", tmp_path / "north.jsonl", vectors=False)
    lines = [json.loads(line) for line in (tmp_path / "north.jsonl").read_text().splitlines()]
    assert {"id": "a", "payload": {"n": 1}} in lines
    assert run(f"export --region north --no-vectors {tmp_path}/north.parquet").returncode == 0
    rows = pq.read_table(tmp_path / "north.parquet").sort_by("id").to_pylist()
    assert rows[1:] == [{"id": "b", "payload": '{"n":2}'}, {"id": "c", "payload": None}]


def test_a_client_for_another_model_writes_nothing(cloud: Cloud) -> None:
    Cloud(model="org/e5 é").set_collection(16, model="org/e5 é")
    with pytest.raises(ConflictError, match="org/e5 é"):
        Cloud(model="minilm").upsert("north", ["a"], ONE)
    assert Cloud(model="org/e5 é").upsert("north", ["a"], ONE) == 1
    with pytest.raises(ConflictError, match="org/e5 é"):
        Cloud(model="minilm").delete_region("north")
