"""An inspection with real photos: find one offline, report a fault, review it, and find it again.

The photos come with scikit-image, whose documentation credits each. They are CC0 or in the public
domain. The model is ResNet-18, a 47 MB download from Hugging Face. A terminal shows the pictures.

    pip install . -r examples/requirements.txt
    python examples/inspection.py
"""

import io
import os
import secrets
import sys
import tempfile
from pathlib import Path

import numpy as np
from bad_link import BadLink
from manual_search import running_cloud
from numpy_models import ResNet18
from PIL import Image
from skimage import data

import cellsync
from cellsync.cloud import Cloud

# What the office knows of, by the name of its photo.
ASSETS = {
    "astronaut": "Pressure suit",
    "camera": "Survey camera",
    "chelsea": "The depot's cat",
    "clock": "Wall clock",
    "coffee": "Espresso cup",
    "grass": "Verge",
    "gravel": "Gravel bed",
    "rocket": "Launch pad with lightning masts",
}
FAULT = "The mortar of the north wall is crumbling"


def photo(name: str) -> Image.Image:
    return Image.fromarray(getattr(data, name)()).convert("RGB")


def another_view(picture: Image.Image) -> Image.Image:
    """As if from a step closer, with the tablet held askew."""
    width, height = picture.size
    return picture.rotate(6).crop((width / 8, height / 8, width * 7 / 8, height * 7 / 8))


def as_jpeg(picture: Image.Image) -> bytes:
    small, file = picture.copy(), io.BytesIO()
    small.thumbnail((480, 480))
    small.save(file, "JPEG", quality=70)
    return file.getvalue()


def show(caption: str, jpeg: bytes) -> None:
    picture = Image.open(io.BytesIO(jpeg)).convert("RGB")
    print(f"{caption} ({picture.width} by {picture.height} pixels, {len(jpeg)} bytes)")
    if sys.stdout.isatty():
        picture.thumbnail((56, 56))
        rows = np.asarray(picture).tolist()
        # Each character is two pixels, one above the other.
        cell = "\x1b[38;2;{};{};{};48;2;{};{};{}m\N{UPPER HALF BLOCK}"
        for upper, lower in zip(rows[::2], rows[1::2], strict=False):
            print("".join(cell.format(*a, *b) for a, b in zip(upper, lower, strict=True)), "\x1b[m")


def find(tablet: cellsync.Device, embed: ResNet18, picture: Image.Image) -> tuple[str, str]:
    """The title of the nearest record, and the name of its photo."""
    payload = tablet.search(embed(picture), k=1).payloads[0]
    return payload["title"], payload["photo"]


def fetch_photos(tablet: cellsync.Device) -> None:
    """Sync the records, and then the photos that they mention."""
    tablet.sync()
    tablet.want_files([record.payload["photo"] for record in tablet.list().records])
    tablet.sync(files=True)


def show_nearest(tablet: cellsync.Device, embed: ResNet18, name: str) -> str:
    title, file = find(tablet, embed, another_view(photo(name)))
    jpeg = tablet.file(file)
    assert jpeg == as_jpeg(photo(name)), f"the tablet has found {title}"
    show(f"{tablet.status().device} finds: {title}", jpeg)
    return title


def review(reviewer: Cloud) -> None:
    for page in reviewer.captures("north"):
        for capture in page.captures:
            jpeg = reviewer.file("north", capture.payload["photo"])
            show(f"The reviewer sees {capture.id}: {capture.payload['title']}", jpeg)
            assert reviewer.share_files("north", capture.payload["photo"]).shared
            reviewer.promote("north", capture)
        reviewer.ack("north", page.next)


def main(folder: Path) -> None:
    os.environ["CELLSYNC_ADMIN_KEY"] = secrets.token_hex()
    embed = ResNet18()
    with running_cloud(folder) as url, BadLink(url) as link:
        office = Cloud(url, model=embed.NAME)
        Cloud(url).set_collection(embed.DIM, model=embed.NAME)
        office.set_region("north", captures="hold")
        for name, title in ASSETS.items():
            payload = {"title": title, "photo": office.put_file("north", as_jpeg(photo(name)))}
            office.upsert("north", [name], [embed(photo(name))], [payload])
        tokens = {name: office.enroll(name, "north") for name in ("tablet-1", "tablet-2")}

        def open_tablet(name: str, cloud: str) -> cellsync.Device:
            return cellsync.Device.open(
                folder / name, cloud=cloud, token=tokens[name], model=embed.NAME
            )

        for name in tokens:
            with open_tablet(name, url) as tablet:
                fetch_photos(tablet)
        print(f"At the depot, two tablets have fetched {len(ASSETS)} records and their photos.")

        link.is_up = False
        with open_tablet("tablet-1", link.url) as tablet:
            print("\nIn the field, there is no signal.")
            assert show_nearest(tablet, embed, "rocket") == ASSETS["rocket"]
            wall = photo("brick")
            tablet.add([embed(wall)], [{"title": FAULT, "photo": tablet.put_file(as_jpeg(wall))}])
            status = tablet.status()
            assert (status.pending, status.pending_files) == (1, 1)
            print("It captures a fault. The capture and its photo wait to be sent.")

        link.is_up = True
        with open_tablet("tablet-1", link.url) as tablet:
            status = tablet.sync(files=True)
            assert (status.pending, status.pending_files) == (0, 0)
            assert link.cuts > 0
            print(f"\nOver 200 kbps, both have arrived. Cuts on the way: {link.cuts}.")

        with open_tablet("tablet-2", link.url) as tablet:
            tablet.sync()
            assert find(tablet, embed, wall)[0] != FAULT, "a held capture is for the office alone"
            review(Cloud(url, office.create_key("desk", reviewer=True)))
            print("The reviewer shares the photo, and promotes the capture.\n")
            fetch_photos(tablet)
            link.is_up = False
            assert show_nearest(tablet, embed, "brick") == FAULT


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
