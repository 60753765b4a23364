# How a tablet is taken from one version to another

## The problem

A region publishes up to 2,400 versions a day. A tablet that was away for three days must not take
thousands of packs, each with a poll, over a link with cuts. And 133 tablets of one region should
not each make the cloud build and store megabytes of their own.

## Options

**A tower of merged packs, aligned to powers of two.** Everything is shared, but a gap of 7,200
versions takes about 13 steps, and every pack is stored 13 times. Dropped on paper.

**One difference, from the tablet's version to the head.** The fewest bytes, but nothing is shared,
a step has no bound, and each reads thousands of scattered blocks. Dropped on paper.

**Merge on demand, between milestones.** Chosen. Each version's pack is one entry of a sorted tree,
so any span is one range read. Steps end where the total size of all packs passes a round number.

My first rule guessed from that total whether a version was a milestone, and didn't count an epoch's
ends as milestones. In a test of 1,000 versions with an epoch among them, it took 7 steps. Recording
the milestones in the links, and going straight to an epoch's end, takes 5: the tablet's own, to
the end of the epoch, the epoch, to the last milestone, and the rest.

## Several epochs at once

A jump needs each record's cell in the tablet's old epoch. Old codes would cost 0.7 GB an epoch, and
would keep deleted records alive. The old catalog holds only hashes, at about 20 bytes a record, so
that is kept. The cloud replays the packs on it as a tablet would, and notes where each record began.

A jump saves one list of moves for each epoch skipped. A week's inserts take several times as much
and can't be skipped, so it is a modest gain.

## What is not solved

Packs apply in order. In a region that shares more captures than its links can carry, a delete waits
behind the inserts before it.
