"""Right: a search finds the asset code in a note such as `BRK-7613/oilTempMaxDegC=85`, as in 0.4.0.

The `=` is taken for base64's padding, although a value follows it. The name before it then becomes
one word, so neither `text` nor `match` finds its code. It hits one such length in four.

With CONTROL=1 the notes have `:` for `=`.
"""

import os

from bucket import staged, vectors

NOTES = {
    "BRK-7613": "sensor/BRK-7613/topOilTempC=85 at noon",
    "TX4471": "TRANSFORMER_TX4471_110kV_OK=1",
}


def main(rig, _):
    node, sign = rig.node(), ":" if os.environ.get("CONTROL") else "="
    records = [
        {"id": code, "vector": vector, "payload": {"note": note.replace("=", sign)}}
        for (code, note), vector in zip(NOTES.items(), vectors(2), strict=True)
    ]
    node.change("r", upsert=records)
    tablet = rig.tablet("t", node.url)
    tablet.sync()

    def is_found(code):
        hits = tablet.call("POST", "/v1/search", {"text": code})["hits"]
        count = tablet.call("POST", "/v1/count", {"filter": {"note": {"match": code}}})["count"]
        print(f"{code}: text finds {[hit['id'] for hit in hits]}, and match counts {count}")
        return count == 1 and code in [hit["id"] for hit in hits]

    return sum(map(is_found, NOTES)) < len(NOTES)


staged(main)
