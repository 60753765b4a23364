# A balancer with no nodes drew a handshake a second from each tablet

**How it showed.** A listener that took each connection and closed it got 130 MB of hellos a day from one tablet.

**Cause.** That counted as a cut link, which is tried again within a second because it costs nothing.

**Fix.** An end or a reset of the connection during the handshake has a pause of its own, which is a sixteenth of the time that such failures have lasted. A poor link drops handshakes too, so the first 16 s are as before, and any answer starts it afresh.

**Tests.** The case "no nodes" of `a_lasting_refusal_costs_under_ten_megabytes_a_day_however_many_regions_and_urls`, and `tests/faults/tablet/balancer_with_no_nodes_burns_data_and_battery.py`.

**Cost.** After such an outage a tablet returns up to a tenth of its length later, or 7.5 minutes at most. The fleet test's offline links look the same over TLS.
