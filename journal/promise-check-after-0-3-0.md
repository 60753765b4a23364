# The promise check after 0.3.0

An independent tester of the core ran [the checker](../tests/faultcheck/README.md) on 7f1bed1c, and wrote five more plays for what it left out.
Of 220 promises, 125 held, 34 held as far as they were checked, 15 were broken and 46 were not checked. Two of the breaks were new. Those not checked need a whole fleet or other platforms, or concern rates, retries and upgrades.
That took 681 power cuts of tablets and 25 of the store, 261 restores in 190 runs against an exact model, and 594 cases of damage.

On cae91a03, `lives.py` held on seven of the seeds 7101 to 7110. One failure was [a new bug](bugs/uncounted-outage-dated-back.md), and those of 7103 and 7106 were put down to [two wrong rules](bugs/checker-of-lives-had-wrong-rules.md).

`local.py` had a race of its own: `unpark` failed if its tablet was killed before it made its folder. That ended one run of three. The copy of such a tablet now starts with no folder too.

## What the other testers found then

Each find has its own file among [the bugs](bugs/README.md).

| Tester of | Finds | Caused by a new fix |
| --- | ---: | ---: |
| Clients | 7 | 0 |
| The operator's tools | 5 | 0 |
| The fixes of searches and clients | 5 | 5 |
| The fixes of the order of writes | 4 | 4 |
| The fixes of resends and wipes | 6 | 3 |
| The fixes of the store | 7 | 6 |
| The mends of all those | 3 | 2 |

Two fixes were undone for what they caused: [carrying repeats over a restore](bugs/whole-restore-drops-a-repeat.md), and [reading receipts again after an upgrade](bugs/rollback-before-a-tablets-upgrade.md).

## Rules that had asserted 0.3.0's behaviour

After each change, `doctor.py` and `order.py` still notice every falsified record (100 and 19 cases).

| Where | Change | Why | What keeps it strict |
| --- | --- | --- | --- |
| `workload.py`, `follow` | `promote` passes the page's cursor. | Without one it now skips an id that has two captures (operations.md). | The check is unchanged. |
| `model.py`, `order` and `expect` | A capture has left its tablet only in the eras in which the write that ended it counts. | A rollback holds a promoted, overwritten or deleted capture again (operations.md). | In such an era its tablet now *must* search it. A tablet's own delete counts in every era. |
| `check.py`, `a folder exports its captures` | Promoted captures may be in the export. | CHANGELOG.md: "`export --device` includes promoted captures". | They now *must* be in it, and so must those that are held again. |
| `order.py`, `the clock's lead is told` | A write's least time is by the calendar at its open. Once that open has tried to sync, it is at most the true time less the nodes' 60 days of error. | The clock starts at the calendar and then only counts on, and a survey corrects it (protocol.md, `table/spans.rs`). | The lead must still cover every unsent write, within 5 s. After a survey the bound is looser, as the record doesn't say which node answered. |
| `order.py`, `a retry changes nothing` | An incomplete tablet may refuse *other* content for an id that the cloud has. | A folder that is restored without `index/` knows of that record by its receipt. The 409 is true, and is what the complete tablet says. No document describes this case: it is the tester's judgement. | The record must still stand, and be from before that folder's last try to sync. The rule for a retry is unchanged. |

An independent reader found the last two rules too wide, and [they were narrowed](bugs/checker-of-lives-had-wrong-rules.md).

## At the release

An independent tester checked 40e9f2ba: of 220 promises, 116 held, 65 held in part, 7 were broken and 32 were not checked. That took eight runs under load, six of them rolling upgrades, in which 180,450 captures each reached the feed once.
Four of those breaks are fixed. The others are [recall behind hidden hits](bugs/hidden-hits-in-a-large-region.md), the size of an insert, and syncs of over 5 s beside a paused node.

Another tester checked 388b816e, on a very busy machine, and found no loss and no wrong answer. Three small mends of rollbacks and partitions came after that commit.

| Run | Verdict |
| --- | --- |
| `local.py` 8121 | Failed, for two of 695 syncs that took 5.1 and 5.3 s. That tablet took 8.5 s with no fault of a node. |
| `local.py` 8122 | Stopped for its use of disk. It had one sync of 9.6 s beside a paused node, which is unexplained. |
| `local.py` 8124 | Held |
| `lives.py` 8101 to 8110 | All ten held |
| `lives_more.py` 8171 and 8172 | The first failed, as another mount namespace held its disk. The second held, under `unshare -m`. |
| `months.py`, `storm.py`, `damage.py`, `limits.py`, and a rolling upgrade under load | Held |
| `cellsync fleet`, and the same with 1,000 tablets of 2,000 vectors | Every promise held |
| 20,000 new seeds of the simulator | [Seven failed](bugs/open-seeds.md) |
| The 198 scripts of bugs that CI doesn't run | 195 were right. One asserts 0.3.0's behaviour, and two need a set of real texts. |

Of the 32 promises, 11 then held, those of erasure among them, and 7 held in part. Most of the other 14 need other hardware or a whole fleet. Deletes took up to 8.8 s to reach an idle tablet, against a target of 2 s, and nobody traced that.
The main job was not run on 2M real texts.

| Tester of | Finds | Of those, still open in whole or in part |
| --- | ---: | ---: |
| The core | 5 | 1 |
| Clients | 10 | 0 |
| The operator's tools | 10 | 4 |
| The fixes of resends and dates | 5 | 5 |
| The fixes of words and clients | 8 | 3 |
| The fixes of the store | 5 | 0 |
| The mends of all those | 5 | 3 |
