# A machine with no system certificates stopped nodes and commands

**How it showed.** In a slim container, a node on loopback exited with "builder error", and so did a command with an `http://` URL.

**Cause.** The HTTP library loads the system's authorities when a client is built, and fails if there are none.

**Fix.** A client that needs no TLS then trusts nobody. Any other names the cause, and what to install. The bucket's client now comes from the same builder as the commands' and the nodes'.

**Test.** `tests/faults/operations/no_system_certificates_stop_a_node.py`.

**Cost.** None.
