"""Right: a search finds the asset code in a photo's long path in capitals, as in 0.4.0.

One `kV` makes "small letters that a capital follows" the majority, so the path passes for base64.
The search then gives another asset as a typo's correction, and not the photo.

With CONTROL=1 the path has `KV`.
"""

import os

from bucket import staged, vectors

UNIT = "KV" if os.environ.get("CONTROL") else "kV"
PATH = (
    f"NORTHERN_DISTRICT/WESTFIELD_SUBSTATION/110{UNIT}/TRANSFORMERS/BRK-7615/INSPECTIONS/20250315/"
    "THERMOGRAPHY/BUSHINGS/PRIMARY/DSC00012345_ORIGINAL.JPG"
)


def main(rig, _):
    node, payloads = rig.node(), {"photo": {"file": PATH}, "other": {"asset": "BRK-7613"}}
    records = [
        {"id": id_, "vector": vector, "payload": payload}
        for (id_, payload), vector in zip(payloads.items(), vectors(2), strict=True)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()
    found = [hit["id"] for hit in tablet.call("POST", "/v1/search", {"text": "BRK-7615"})["hits"]]
    print(f"BRK-7615 finds {found}")
    return found[:1] != ["photo"]


staged(main)
