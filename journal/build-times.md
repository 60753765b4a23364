# What takes the compiler's time

CI takes 30 minutes, and every change waits on it. These are single runs on 32 cores, beside other builds, so trust the processor times more than the wall times.

| Cold build of 0.4.0 | Processor minutes | Wall | Its longest units, in seconds |
| --- | ---: | ---: | --- |
| All tests, at the dev profile's level 2 | 199 | 9 min | the node tests 216, `cloud` 195, the field tests 171, the command 142 |
| All tests, with the workspace at level 0, the index and host at 1, and the kernels and codec at 2 | 58 | 5 min | `cloud` 133, its unit tests 63 |
| The command, for release | 57 | 11 min, at a low priority | the command 261, `cloud` 254, `fleet` 173 |

**Level 0 is no cure for CI.** It saves 141 processor minutes of building. But the tests then took over 150 minutes and were cut off unfinished, with their threads' stacks raised to 64 MB. It suits a change that needs a few tests.

**The cloud crate is the critical path at any level.** It takes 133 s even unoptimised, and the command, the fleet, the simulator and most tests wait for it. The guess is that its large futures cost that time, and are compiled again in each crate that awaits them. That has not been profiled. Boxing the futures at the crate's edge is the next thing to try.

## What has changed

- The fault scripts start once the package is installed, and no longer wait for its lint and tests.
- The two emulated ARM cores run side by side.
- CI's summary says when each step began.

The gain of each was not measured alone. The goals of 15 minutes for CI and half the release build are not met.
