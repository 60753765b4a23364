"""Take two tablets from one embedding model to another, by docs/changing-the-model.md.

It checks that no capture is lost, that no delete is undone, and that each tablet answers searches
throughout. The models are all-MiniLM-L6-v2 and e5-small-v2, which are 220 MB from Hugging Face.

    pip install . -r examples/requirements.txt
    python examples/change_the_model.py
"""

import json
import os
import secrets
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

import manual_search
from numpy_models import E5, Floats

import cellsync
from cellsync.cloud import Cloud

REGION = "north"
PASSAGES = 100
# Each note, and a question that it answers.
NOTES = {
    "gate": ("The gate of substation 12 sticks in the cold.", "Why won't the gate open in winter?"),
    "wasps": ("There is a wasps' nest in the meter box.", "Are there insects near the meter?"),
    "dog": ("The farm's dog bites, so ring first.", "Is there a dangerous animal at the farm?"),
    "oil": ("Transformer 4 is leaking oil.", "Which transformer loses fluid?"),
    "fence": ("A tree has fallen on the east fence.", "What has damaged the fence?"),
}


@dataclass
class Model:
    name: str
    embed_passage: Callable[[str], Floats]
    embed_query: Callable[[str], Floats]


def is_native(payload: Any) -> bool:
    """Whether a capture was made with the new model, and so has no original in the old cloud."""
    return bool(payload.get("new_model"))


class App:
    """What runs on a tablet. It has a device for each model, and uses one of them."""

    def __init__(self, old: cellsync.Device, model: Model) -> None:
        self.old: cellsync.Device | None = old
        self.devices = [old]
        self.live = (old, model)
        # For the checks: the deletes that this tablet has applied.
        self.gone: frozenset[str] = frozenset()

    def search(self, question: str) -> list[str]:
        old, (device, model) = self.old, self.live
        found = device.search(model.embed_query(question), k=10)
        assert found.complete
        # A delete reaches the old device first, which so decides while it is there.
        return [
            id
            for id, payload in zip(found.ids, found.payloads, strict=True)
            if old is None or old is device or is_native(payload) or old.get(id) is not None
        ]

    def capture(self, key: str) -> str:
        (device, model), text = self.live, NOTES[key][0]
        payload = {"text": text, "new_model": device is not self.old}
        return device.add([model.embed_passage(text)], [payload], [key])[0]

    def delete(self, id: str) -> None:
        for device in self.devices:
            device.delete(id)
        self.gone |= {id}

    def switch(self, new: cellsync.Device, model: Model, bundle: Path) -> None:
        self.devices.append(new)
        assert new.seed(bundle).complete
        self.live = (new, model)

    def sync(self) -> None:
        for device in self.devices:
            assert device.sync().pending == 0

    def retire_old(self) -> None:
        self.sync()
        self.old, self.devices = None, [self.live[0]]


def exported(cloud: Cloud, file: Path) -> dict[str, Any]:
    cloud.export(REGION, file, vectors=False)
    return {it["id"]: it["payload"] for it in map(json.loads, file.read_bytes().splitlines())}


def carry_over(old: Cloud, new: Cloud, model: Model, folder: Path) -> None:
    """Make the new cloud's records those of the old one, and leave its own captures alone."""
    seen = new.region(REGION)["version"]
    wanted, held = exported(old, folder / "old.jsonl"), exported(new, folder / "new.jsonl")
    gone = [id for id, payload in held.items() if id not in wanted and not is_native(payload)]
    changed = {
        id: payload
        for id, payload in wanted.items()
        if id not in held or (held[id] != payload and not is_native(held[id]))
    }
    if gone:
        new.delete(REGION, gone, unless_written_since=seen)
    if changed:
        vectors = [model.embed_passage(payload["text"]) for payload in changed.values()]
        new.upsert(
            REGION, list(changed), vectors, list(changed.values()), unless_written_since=seen
        )
    print(f"The office embeds {len(changed)} records again, and deletes {len(gone)}.")


def feed(cloud: Cloud) -> list[str]:
    return [capture.id for page in cloud.captures(REGION) for capture in page.captures]


@contextmanager
def searching(apps: list[App], questions: list[str]) -> Iterator[None]:
    """Search on every tablet for as long as the block lasts, and check each answer."""
    done = threading.Event()

    def search() -> int:
        count, is_last = 0, False
        while not is_last:
            is_last = done.wait(0.01)
            for app, question in ((app, question) for app in apps for question in questions):
                gone, hits = app.gone, app.search(question)
                assert hits, "a search has found nothing"
                assert not gone.intersection(hits), f"one of {gone} is back"
                count += 1
        return count

    with ThreadPoolExecutor() as pool:
        searches = pool.submit(search)
        try:
            yield
        finally:
            done.set()
        print(f"All {searches.result()} searches meanwhile were answered, with no deleted record.")


def main(folder: Path, stack: ExitStack) -> None:
    os.environ["CELLSYNC_ADMIN_KEY"] = secrets.token_hex()
    minilm, e5 = cache(manual_search.Embedder()), cache(E5())
    old_model = Model(manual_search.MODEL, minilm, minilm)
    new_model = Model(E5.NAME, lambda it: e5(f"passage: {it}"), lambda it: e5(f"query: {it}"))

    def start_cloud(name: str, model: Model) -> Cloud:
        url = stack.enter_context(manual_search.running_cloud(folder / name))
        Cloud(url).set_collection(384, model=model.name)
        Cloud(url).set_region(REGION, captures="hold")
        return Cloud(url, model=model.name)

    def open_device(name: str, cloud: Cloud, model: Model) -> cellsync.Device:
        path, token = folder / name / Path(model.name).name, cloud.enroll(name, REGION)
        # With no background sync, the example decides when a tablet has a link.
        return stack.enter_context(
            cellsync.Device.open(
                path, cloud=cloud.url, token=token, model=model.name, auto_sync=False
            )
        )

    # The fleet as it is: a manual, and two notes that a reviewer has promoted.
    old = start_cloud("old", old_model)
    texts = [text[:300] for text in manual_search.passages()][:PASSAGES]
    ids = [f"passage-{number}" for number in range(len(texts))]
    old.upsert(REGION, ids, [minilm(text) for text in texts], [{"text": text} for text in texts])
    first, last = apps = [App(open_device(name, old, old_model), old_model) for name in "ab"]
    gate, wasps = first.capture("gate"), last.capture("wasps")
    for app in apps:
        app.sync()
    old.promote(REGION, [gate, wasps])
    for app in apps:
        app.sync()

    with searching(apps, [question for _, question in NOTES.values()] + [texts[0]]):
        # Steps 1 to 3: a second cloud, the records embedded again, and a bundle.
        new = start_cloud("new", new_model)
        with suppress(cellsync.Error):
            Cloud(new.url, model=old_model.name).upsert(REGION, ["stray"], [minilm(texts[0])])
        assert new.region(REGION)["count"] == 0, "the old model's vectors are refused"
        carry_over(old, new, new_model, folder)
        new.bundle(REGION, bundle := folder / "north.bundle")

        # The bundle still has both of these, and a tablet must not find them again.
        old.delete(REGION, ids[0])
        first.sync()
        first.gone |= {ids[0]}
        first.delete(gate)
        dog = first.capture("dog")

        # Steps 4 and 5: one tablet switches offline, with a capture and a delete yet to be sent.
        first.switch(open_device("a", new, new_model), new_model, bundle)
        print("One tablet has switched, offline.")
        assert first.live[0].get(gate) is not None
        assert gate not in first.search(NOTES["gate"][1])
        assert first.search(NOTES["wasps"][1])[0] == wasps
        oil, fence = first.capture("oil"), last.capture("fence")
        last.delete(wasps)

        # Step 6: both clouds are reviewed, and the office carries the old one's changes over.
        for app in (first, last, first):
            app.sync()
        first.gone = last.gone = first.gone | last.gone
        old.promote(REGION, [dog, fence])
        new.promote(REGION, oil)
        last.switch(open_device("b", new, new_model), new_model, bundle)
        print("The other has switched, from the same bundle.")

        # Steps 7 and 8: the last changes are carried over, and then the old devices go.
        carry_over(old, new, new_model, folder)
        for app in apps:
            app.retire_old()

    assert sorted(feed(old)) == sorted([gate, wasps, dog, fence])
    assert feed(new) == [oil]
    assert set(exported(new, folder / "new.jsonl")) == {*ids[1:], dog, fence, oil}
    for app in apps:
        assert app.live[0].status().count == len(ids) + 2
        for key, id in {"dog": dog, "fence": fence, "oil": oil}.items():
            assert app.search(NOTES[key][1])[0] == id
    print("Each capture arrived once, and both tablets find those that stand with the new model.")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as opened:
        main(Path(scratch), opened)
