# Freezing the formats

**Problem.** Postcard writes no field names, so swapping two fields of a struct compiles, passes every round-trip test and
strands 40,000 tablets. Files show that for what is stored. For the wire, the old tablet's code is not there to run.

| Way to stand in for the old side | Why not, or why |
| --- | --- |
| Build the tagged release in CI, and run it | The truest, but it doubles the build, needs the history, and rots with its toolchain. |
| One golden message of each type | It shows that they parse, and not that they still mean the same. |
| **Record a whole sync against a frozen store** | A cloud that gives the very same replies can't be told from the old one. Chosen. |

I expected the replies to depend on the node's randomness and clock, and so to need a loose comparison. They don't: a node with
another seed and other tuning gives the same bytes, even for the version that it publishes during the replay.

The other direction answers today's tablet from the recording. Matching whole polls failed at once, because what a poll calls
confirmed depends on how far the upload beside it has got. Polls are matched by what the tablet holds.

**What the first stories missed.** A test that the recording has every kind of message showed that uniformly random vectors
get no anchors at all, so the vectors are now clustered. A region of a full page made the store keep three copies of it, 1.2 MB
in all. That page now lies in a second tablet, whose cloud is thrown away.

**Do the tests bite?** Planted changes to the ledger's fields, a region's checkpoint, a poll's reply, a receipt and the
rotation each failed them. Swapping two fields of a poll's health did not, so that has a test of its own.
