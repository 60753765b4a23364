# Stopping by proof

This replaces the rule in [witnesses.md](witnesses.md).

## Problem

That rule had over twenty fitted constants, and stopped unless it saw a known sign of doubt. Each new shape of data got past it: see [the bugs](bugs/searches-stopped-too-soon.md).

## Why nothing short of a proof will do

Let each row be a subject plus a direction of its own, and let a few rows of any subjects share that direction with the query. Leaves form around subjects, so those rows lie anywhere, and change no centroid or width measurably.
Until a search meets one, it sees just what it would see if they didn't exist. If it stops after a share `f` of the other leaves, it meets none of `m` such rows with a chance of `(1 - f)^m`, and then loses `m` hits.
For one row, a recall of 0.95 needs `f` to be a half, with nothing left for the codes to lose. So what a search has met can justify skipping little of what it can't rule out.

## The rule

A leaf is passed over only if its radius shows that no member can beat the worst hit. Under l2 that is the triangle inequality, under cosine the same for angles, and under dot the Cauchy-Schwarz inequality.
The ranking of blocks, the witnesses, the rivals, the slack, the ceilings, the query's own leaves and the case of sparse queries are gone.

The radius comes from the scales in the leaf's codes, and is about a quarter too large. An exact one would need a new layout of leaves, which every tablet would have to make again as it opened.

Calibration now chooses only the margin of the one-bit estimates.
