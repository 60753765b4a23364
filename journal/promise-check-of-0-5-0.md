# The promise check of 0.5.0

An independent tester, a model that wrote none of the product, listed what the brief and the manual promise, and ran [the checker](../tests/faultcheck/README.md) on the real programs.
The list starts from the 220 promises of [release 0.3.0](promise-check-after-0-3-0.md), whose numbers `check.py` prints. The brief's own five are unchanged.
It comes from the changelog, `docs/promises.md` and the pages on the new features. The other pages were only searched, so a promise that one of them has dropped in silence may be missing here.

A check in `code` is one of `check.py`, unless a play is named. "Not in the record" means that no play of this folder checks it, though other tests may.

## New promises

| No. | Promise | Check |
| --- | --- | --- |
| P221 | A file's name is the BLAKE3 hash of its bytes. | files: `a file is named by its hash` |
| P222 | A saved file survives a kill, a power loss and a wipe, and is never dropped before the cloud has confirmed it. | files: `no file is dropped unconfirmed`, `a tablet keeps its own files` |
| P223 | It reaches the cloud whole through cuts, in the region that was its tablet's first when it was saved. With automatic sync it goes unasked. | files: `a saved file arrives`, `a list has just the files`, `all files drain` |
| P224 | `pending_files` counts what is unconfirmed. A sync of files returns once all are confirmed. A confirmed file outlives the nodes and a power loss of its folder. | files: `confirmed means stored`, `a stored file stays` |
| P225 | A damaged file is never returned. A read gives the right bytes or an error with its cause. | files: `a read gives the right bytes`, `a read says why not`, with bits flipped in caches. Damage in `files/out` or in the store is not in the record. |
| P226 | A wanted file that is shared arrives, and stays wanted through restarts. | files: `a wanted file arrives`. The pauses between tries, and resuming at the same byte, are not in the record. |
| P227 | A tablet reads only its regions' shared files. An upload to a region that holds is the office's alone until it is shared. | files: `a tablet reads only its shared files`, `only what is shared is shared` |
| P228 | The cache keeps its limit. A wipe empties it, and a depot can fill it. | files: `the cache keeps its limit`. The rest is not in the record. |
| P229 | Files go behind captures, deletes and versions, and leave room for 35,000 captures. | Not in the record |
| P230 | Files have 256 KiB from a tablet and 32 MiB from the office. A node with no store of files, or another one, answers 409, and tablets keep their files. | files sends 256 KiB. The refusals are not in the record. |
| P231 | The office deletes files by name or by age. Nothing expires by itself, and restores leave files alone. | Not in the record |
| P232 | A lookup says `held`, `record`, `deleted` or `unknown`, and covers every confirmed write. | files: `a lookup is true`. An id's `writes` are not in the record. |
| P233 | The cloud's list gives each lasting record once, and its count is exact at the version that it names. Neither is stale. | files: `a list is whole`, `a count is exact`, `no stale list or count` |
| P234 | `cellsync delete` says how many records it would remove, and removes those that matched. | Not in the record |
| P235 | A promotion by `order` takes that capture or none. | Not in the record |
| P236 | If two folders of one name write an id unknowingly, the conflict is listed and its loser can be read. | Not in the record |
| P237 | A reviewer's key reads, promotes, acknowledges and shares, and can't enrol, wipe or delete. | Not in the record |
| P238 | `seed` installs a bundle on an open device while searches, adds and uploads go on. A kill, a cancel or a wipe stops it, and the next call or sync goes on. | `seeding.py` |
| P239 | A write that names another model is refused. `export --no-vectors` gives ids and payloads. The steps of a change of model lose no capture and undo no delete. | Not in the record |
| P240 | While the store only reads, searches, exports and downloads go on, nodes are healthy and can start, and tablets keep their captures. | `read_only.py` |
| P241 | After a node is silently lost, a delete reaches an idle tablet of one region within 15 s. | Not in the record: `held polls deliver` allows 70 s beside a fault. See [the finds](#finds). |
| P242 | Under overload tablets take turns at uploading captures. No poll, survey, delete or download is refused for load. | `a slow node starves nobody`, for a slow node. Seats are not in the record. |
| P243 | `verify --repair-from` puts back what a store has damaged or lost. | Not in the record |
| P244 | Filters compare ISO times as instants. | Not in the record |
| P245 | A new cloud's first node needs `--new-cloud` off loopback. A region's name can't differ from another's only by case. | Not in the record |
| P246 | `import` refuses an export of captures without `--share-captures`. | Not in the record |
| P247 | `packaging/build.sh` makes wheels, a Debian package and an OCI image. | Not in the record |

## Changed promises

| No. | Now | Check |
| --- | --- | --- |
| P8 | **Narrower:** part of recall is a chance over the rotation, which may pass over 2.5% of the true hits. For a kind that is really one question, it is a mean over rotations. | `recall`, on one rotation a run |
| P10 | The model of ARM gives 8 to 15 ms by kind, and 28 for noisy vectors. | Not in the record |
| P20 | **Narrower:** any answer may differ a little with upkeep and with memory, and no longer only a filtered one. | `same question, same answer` still demands the old promise of a small idle tablet. |
| P3, P4 | Captures that a release before 0.2.0 dropped are sent if the log proves them missing. | Not in the record |
| P33, P128 | An idle tablet takes 1.6 MB a day, where under 1 MB was promised, and notices a lost node sooner (P241). | `held polls deliver`. The bytes are not in the record. |
| P40 | **Wider:** damage ends no process, on Windows either. | `damage hides nothing` and `damage.py`, on Linux |
| P62 | A node that can read its store but not write answers 200 at `/healthz` (P240). | `read_only.py` |
| P64 | A node needs 9 GiB, and not 8. | Not in the record |
| P67 | **Narrower:** a disk that refuses every write can't record a wipe. | Not in the record |
| P71, P156 | This release also opens all that 0.3.0 and 0.4.0 stored. | `earlier.py` |
| P77 | Without a cursor or an order, `promote` skips an id that has had several captures. | lives: `promote takes no ended capture` |
| P82, P149 | Nodes are upgraded one at a time from 0.4.0, can go back, and serve its tablets. They refuse to start beside older nodes. | `upgrade.py`, `months.py` and `storm.py`. The refusal is not in the record. |
| P118, P121 | **Narrower:** between two folders of one name, wrong clocks can pick the earlier write (P236). | lives: `the last write stays` |
| P123 | A round comes every 20 s. | `a round comes`, which allows 31 s |
| P138 | **Narrower:** after `--accept-loss`, unsent corrections of a folder that was put back or opened again lose to the back office, and are listed. | `restores.py` |
| P142 | **Narrower:** a node with an empty cache begins a cloud on a volume that isn't mounted, if it listens on loopback or has `--new-cloud`. | Not in the record |
| P141 | A backup whose last update didn't finish is restored only as a copy. | `an update keeps a backup whole` |
| P209, P212, P213 | 40,000 clients drain, but late. A full tablet catches up in 113 s, and an insert takes 400 to 420 bytes. | Not in the record |
| P211 | **Narrower:** under a cap of 1 GB a full tablet's heap is about 725 MB, and not 100. | Not in the record |

## Withdrawn promises

| No. | Was | Now |
| --- | --- | --- |
| P116 | A bundle's hint spares a tablet its rebuild. | Bundles have no hint, and no tablet of this release rebuilds after one. |
| P150 | Tablets of 0.2.0 and c35b7ec sync. | Tablets before 0.4.0 get `tablet_too_old`, keep their captures, and still obey a wipe. |
| P151 | A tablet that is upgraded too early syncs once the last old node has gone. | That is not supported with nodes of 0.4.0. |
| P152, P153 | The store switches to format 4 once the nodes of 0.2.0 have gone. | No node runs beside those. |
| P215 | At five times what a slow store takes, 80% as much is confirmed. | P242 replaces it. |
| P216 | A node that is short of processor time stands aside. | It gives fewer seats. One that gets no work done still stands aside. |

## On the final code

These ran once each on cd3ef58a, with seed 9701. No source of the product has changed since. `local.py` and `upgrade.py` had the machine nearly alone, beside one full tablet's shift change. The others ran beside the simulator.

| Run | Verdict |
| --- | --- |
| `upgrade.py`, `files.py`, `seeding.py`, `read_only.py`, `lives.py`, `storm.py`, `months.py` twice, `limits.py`, `restores.py` | Held |
| `local.py` | **Failed one check, which was wrong.** A tablet refused a bundle from after a restore that it had not seen, as 0.4.0 does and promised. The same record passes the mended check. |
| Its stalls | Held. The longest for a lost node was 2.8 s, so the earlier failures were most likely the busy machine's. |
| `earlier.py` | Held for all six builds, once it was mended for 0.5.0's folders. They have records with no payload, and an id that two folders captured. |
| `lives_more.py` | **Failed, and was not run again.** In one life the earlier of two folders' writes won. Three more ended early, as the checker couldn't unmount a disk. |
| `damage.py` | Not run on this commit |
| `cellsync fleet`, the README's main job | Held. The tablet caught up in 106 s and drained in 857 s, with a p99 of 2.9 ms at a recall of 0.995, on a busy machine. |

**The life that failed is the [known issue](../README.md#known-issues) of wrong clocks.** A folder was put back, and wrote two ids 0.4 and 0.5 s after the folder that it replaced. Its clock and the cloud's were 60 days apart.
Both of its adds lost, and both conflicts were listed, as the promise says. `order.py` demands more, and is unchanged.
[The wider tolerance](bugs/lost-tablet-syncs-just-after-its-replacement.md) for writes within 2 s may have decided it. That was not traced.

A second reader confirmed the refusal of the bundle, and found a gap in its check. It reads the tablet's version after the open, so it would miss a tablet that wrongly took such a bundle. The old check would have too.

## The earlier runs

They are of commit f999db15, on a machine of 32 cores that was compiling, at a load of 100 to 340. **None found a lost or doubled capture, a lost file, a returned delete or a wrong answer.**
`local.py` and two runs of `upgrade.py` had a higher priority than the compilers. No run was on an idle machine.

| Run | Verdict |
| --- | --- |
| `local.py` 9501 | Held, with 240,739 captures. The doctor's 100 cases were all noticed. |
| `local.py` 9601 | Failed, for one sync of 8.4 s beside a paused node, in 2,618 waits |
| `upgrade.py` 9601 | Held. Eleven tablets had 20 to 372 writes pending at their upgrade. |
| `upgrade.py` 9501 | Failed, for one sync of 5.5 s by a tablet of 0.4.0. At the usual priority it had failed on four waits of 7 to 8 s. Two were filtered searches of 320,000 records, just after the upgrade. |
| `files.py` 9601 | Held, with 716 files and 22 losses of power. The doctor's 26 cases were all noticed. Its first run met [a wrong limit](#faults-of-the-checker). |
| `files.py` 9502 | Failed only because a paused node got `SIGHUP`, at the moment when the shell that had started the play ended |
| `lives.py` 9501, 9502 and 9601; `lives_more.py` 9601 | Held, the last once [its app was mended](#faults-of-the-checker) |
| `storm.py` 9501 to 9503 and 9601; `months.py` 9501 to 9503, 9601 and 9602 | Held |
| `limits.py`; `damage.py` 9501, with 306 cases; `restores.py` 9601 to 9604 | Held |
| `earlier.py` | Held for 0.1.0, c35b7ec, 0.2.0, 0.3.0 and 0.4.0. It leaves out the stores' heartbeats. |
| `seeding.py` 7 and 9601, with 64 rounds; `read_only.py` | Held |

### Why syncs stall on a busy machine

A tablet's sync and index threads take a niceness of 10, whatever the process has. The checker's own timers keep the process's, so they are on time and excuse nothing.
At a load of 280, the kernel's `schedstat` showed that a steady tablet's sync thread had run for 0.67 s and waited 37 s for a core. Each index thread had run for 1 s and waited 110 s.
In the failed runs the same tablet took 6 to 29 s with no fault at all, while the cloud answered and other tablets had the version. So these failures are put down to the machine, though only a run on an idle one can prove that.
It follows that an app which keeps every core busy delays its own syncs.

## Finds

The first two are fixed.

- **A second silent loss delays a delete by 54 s,** against the 15 s of P241. The first node must be lost within 10 s of a hold's start, and the second within 10 s of the next hold's.
  The tablet takes the first for a proxy that buffers, and stops expecting zeros. All ten tablets took 53 to 54 s. They took 2 to 6 s if the first hold had had a zero, and 6 to 9 s if both nodes were lost together.
- A bundle that is cut short during `seed` gives 500 and "a download is unusable", without its name. The next `seed` works.
- A file's upload that the link cuts shows in `last_error` as a reply that "is not the cloud's".

## Faults of the checker

| Where | Fault | Change |
| --- | --- | --- |
| `app.py` | It couldn't send a Python status that lists a conflict, so such a sync seemed to fail. | It sends each object's fields. |
| `lives_more.py` | Its Python tablets found the package only if that was installed. | They get `PYTHONPATH`. |
| `seeding.py` | Its first draft guessed the codes of refusals, which no document gives. | A wiped tablet answers 502, and a pulled stick 400 or 500. |
| `files.py` | Its first draft gave a whole backlog 120 s, and one file of 84 was left then. No speed is promised, and after each cut a file is paced at 160 kbps, at which those would take about 270 s. | The backlog has 120 s and 2.9 s for each file, and none may take over 120 s. A second reader found the first limit unsound too: two more runs took 70 s and 108 s for 68 and 93 files, mostly in pauses of 12 to 30 s after cuts, which an idle machine has as well. A second draft gave each file 120 s, which was hours in all. |
