"""A file of AWS keys whose names have capitals is misread, though AWS's own tools take it.

They ignore the case of a name, and people paste the lines in as they had them in the environment.
With AWS_SESSION_TOKEN in capitals, a node silently signs its requests without the token, and S3
then refuses the keys with an error that doesn't name the cause.

Right: the token is sent, or the node refuses the file and names the line.
With CONTROL=1 all names are in lower case.
"""

import os

from bucket import node_on, staged

NAME = "aws_session_token" if os.environ.get("CONTROL") else "AWS_SESSION_TOKEN"


def main(rig, bucket):
    (rig.dir / "keys").write_text(
        f"[default]\naws_access_key_id = test\naws_secret_access_key = test\n{NAME} = dummy\n"
    )
    del rig.env["AWS_ACCESS_KEY_ID"], rig.env["AWS_SECRET_ACCESS_KEY"]
    rig.env["AWS_SHARED_CREDENTIALS_FILE"] = str(rig.dir / "keys")
    tokens = []
    bucket.hook = lambda call: tokens.append(
        call.headers.get("x-amz-security-token") or call.query.get("X-Amz-Security-Token")
    )
    try:
        node_on(rig, "s3://bucket/live")
    except RuntimeError as refusal:
        assert "aws_session_token" in str(refusal).lower(), refusal
        print(f"the file is refused: {refusal}")
        return 0
    assert tokens, "the bucket got no request"
    print(
        f"{tokens.count(None)} of {len(tokens)} requests to the bucket lacked the file's session "
        f"token"
    )
    return None in tokens


staged(main)
