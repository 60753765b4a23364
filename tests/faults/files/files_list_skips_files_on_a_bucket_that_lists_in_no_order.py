"""`cellsync files list` leaves most files out, in silence, if the bucket doesn't list by name.

Some stores list in a fixed order of their own, as Storj does for encrypted keys. The four
requirements of docs/store-format.md don't rule that out, and a node starts on one. The node stops
reading at the first name that seems past its page, and the next page begins after a name. This mock
honours `start-after` by name, which is kinder than such a store is.

Right: the list has every file once, or the node or the command refuses.
With CONTROL=1 the bucket lists by name.
"""

import hashlib
import json
import time
from xml.sax.saxutils import escape

from bucket import attempt, staged
from file_places import CONTROL, cloud, put

FILES = 30_000


def main(rig, bucket):
    order = (lambda key: key) if CONTROL else (lambda key: hashlib.md5(key.encode()).digest())

    def listing(name, query):
        keys = [key.partition("/")[2] for key in bucket.names(f"{name}/{query.get('prefix', '')}")]
        keys = sorted((key for key in keys if key > query.get("start-after", "")), key=order)
        at, date = (
            int(query.get("continuation-token", 0)),
            time.strftime("%FT%T.000Z", time.gmtime()),
        )
        text = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{len(bucket.objects[f'{name}/{key}'])}</Size>"
            f"<ETag>0</ETag><LastModified>{date}</LastModified></Contents>"
            for key in keys[at : at + 1000]
        )
        if at + 1000 < len(keys):
            text += "<IsTruncated>true</IsTruncated>"
            text += f"<NextContinuationToken>{at + 1000}</NextContinuationToken>"
        return f"<ListBucketResult>{text}</ListBucketResult>"

    bucket.listing = listing
    try:
        node = cloud(rig, "s3://photos/files")
    except RuntimeError as refusal:
        assert not CONTROL, refusal
        return print(f"the node refused the bucket: {refusal}")
    names = {put(node, b"a manual", "r")}
    # A list reads no file, so the others are put straight into the bucket.
    for number in range(FILES - 1):
        names.add(name := hashlib.sha256(b"%d" % number).hexdigest())
        bucket.objects[f"photos/files/shared/r/{name}"] = b"a photo"
    code, text = attempt(rig, "files", "list", "--region", "r", limit_s=120)
    listed = [json.loads(line)["name"] for line in text.splitlines() if line.startswith("{")]
    assert code == 0 or not CONTROL, text
    print(f"`files list` exited with {code}, and gave {len(listed)} of {len(names)} files")
    return code is None or (code == 0 and sorted(listed) != sorted(names))


staged(main)
