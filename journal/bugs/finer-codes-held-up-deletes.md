# Finer codes held up the deletes from before them

**How it showed.** `cellsync fleet` with 1,000 small tablets gave up on nine of them after 349 s, in regions that share. One region of 140 tablets shows it too.

**Cause.** The shared captures doubled the region within 4 s of the reconnection. Its trial of hard queries then called for another bit, so all its codes were replaced. Such a version has no pack,
and the publisher dropped all the packs before it too. So a tablet that was not yet in step had to compare with the newest version. It fetched every record again, with all that the others had shared
since, before it got one delete from its days offline. It was not starved, as its link was full. Release 0.4.0 drops those packs too, but has no trial, so it seldom replaces codes.
A full tablet would have waited about ten hours for those deletes.

**A wrong guess** was that the harness's limit is too low, as it counts only uploads. But the version as of the reconnection is 171 KB away, which is 7 s of the link. The limit is unchanged.

**Options.**

| Option | Verdict |
| --- | --- |
| Compare with the goal that the poll names | A first poll has none, and a restart forgets it. |
| Compare with the last version that has the old codes | It stores nothing new. But if that version has lost a blob, and another node answers the polls, the tablet is sent there for days. Not built. |
| Keep the packs, and note the gap in a new field | The bound on the detour and the backlog would each need a case. Not built. |
| **Keep the packs, and count the gap as the whole region in the pack offset** | The rule that chooses between packs and a comparison then bounds the detour, rollbacks included. |

**Fix.** The last of those. A step by packs ends before a version that has none. A node of 0.4.0 finds such a step's packs unusable, logs that, and has the tablet compare, as before.

**Test.** `deletes_from_before_finer_codes_do_not_wait_for_the_whole_region`, in `crates/publisher/src/tests/mending.rs`. The two tests after it check the bound.

`cellsync fleet --tablets 140 --regions 1 --nodes 3 --vectors 2000 --captures 200 --changes 300 --mode share --mixed-epochs --cores 1 --memory-mb 0 --idle-s 0 --searches-per-s 0.2 --adds-per-s 0.05 --crashes 30`
ran once with each build, on a VM with a load of over 100:

| Build | Caught up: median | p99 | Given up on | Downloaded by then: median | Most |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.4.0 | 9 s | 183 s | 0 | 0.17 MB | 4.5 MB |
| Before the fix | 109 s | never | 7 | 2.6 MB | over 8 MB |
| After it | 9 s | 37 s | 0 | 0.17 MB | 0.75 MB |

Seed 3 gave a p99 of 33 s after the fix, and seed 2 with 70 tablets 37 s. That beats 0.4.0 only because the last step now ends at the version with the old codes.

**Cost.** A tablet may download codes that are then replaced: at most 4 MB, plus 8 bytes for each of the region's records. One that is further behind still compares at once, and its deletes wait for that.
