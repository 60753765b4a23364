"""A node serves a --tls-cert whose subjectAltName has an e-mail address and no host.

No tablet can accept such a certificate, and a renewal to one replaces the good one in the same way.

Right: a node refuses a certificate that names no host. With CONTROL=1 it has no subjectAltName.
"""

import os

from bucket import certificate, openssl, staged, tls_node


def main(rig, _):
    cert, key = certificate(rig, "node", 30)
    names = "subjectAltName=email:ops@example.invalid"
    (rig.dir / "names").write_text(
        "keyUsage=digitalSignature" if os.environ.get("CONTROL") else names
    )
    openssl(rig, "x509 -req -in request -CA ca.pem -CAkey ca.key -extfile names -out node.pem")
    node = tls_node(rig, rig.dir / "store", "--tls-cert", cert, "--tls-key", key)
    assert node.url or "names no host" in node.log.read_text(), node.log.read_text()
    print(f"it serves at {node.url}" if node.url else "it refuses the certificate")
    return bool(node.url)


staged(main)
