# A sync went over its byte budget

**How it showed.** A sync on a budget of 30,000 bytes counted 62,000, and the node had sent far more than that: 650 KB of data took 2.4 MB of the link in 14 such syncs.
With wide vectors it built a frame that was larger than its budget, dropped it unsent, and never gained ground.

**Cause.** The budget was only watched. A download asked for all that was left of up to 2 MB, and was dropped once too much had been read.

**Fix.** Each request pays before it is sent, for its body and its reply. A download asks for what is left, by `Range` or by a new `limit` in a fetch.
A batch takes no frame that doesn't fit, and a copy goes to another node only if there is room for it. Beside uploads, downloads get half. They leave 1 KB for a poll,
or a tablet that always syncs on a budget would never hear of a wipe.

An earlier try only documented the overshoot. Cutting the last read short would have made the count look right, and saved nothing on the link.

**Test.** The three in `links/budgets.rs` of the field tests, which count the bodies where they are sent.

**Cost.** None without a budget. The same data now takes 24 syncs and 0.68 MB. A budget that is smaller than one capture uploads nothing. An earlier release's node ignores a fetch's limit.
