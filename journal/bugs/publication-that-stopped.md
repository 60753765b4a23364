# A node once stopped publishing an import

**How it showed.** A second reader of the tests ran `an_unanswered_import_that_was_undone_is_not_taken_for_done` again and again, at a load of 100 to 145 on 32 cores. One run hung for 100 s. The killed import was logged, two of its three blobs
were stored, and its edition was never made. The region's deletion was answered, and the next import waited.

**Cause.** Not found. There is no backtrace.

**What the kept store shows.** The second blob holds the codes, and is stored just before the recall is measured. So the draft stopped in that measurement or while it merged its trees.

- It didn't fail, or a second draft's blobs would be there. No call of the store hung, as each has a deadline and logs its failure.
- It holds its permits by then, and doesn't look at the log again, so the region's deletion can't reach it. What it still waits for is the pool of blocking threads, the cache's loads and the allocator. Reading those waits, and the cache library's code for waiters, showed no lost wake-up.
- The data isn't the cause: a node that is started on that store, with its centroids, publishes the import in under a second.
- The node removed its heartbeat when the test was ended. That fits a stuck task, and also a process that a stray signal had stopped, since `timeout` sends `SIGCONT` too. Fault tests were pausing processes on that machine, whose ids wrap at 32,768.

**What was tried.** Nothing hung in any of these.

| Runs | Of |
| --- | --- |
| 2,200 | the test, and a script with its steps, most at a like load |
| 6,032 | those steps on a release build, twelve nodes at a time with 32 workers each on five cores of a machine at a load of 70 to 370 |
| 2,468 | the same on four cores, with a debug build from the hour of the hang |
| 3,000 | seeds of those steps on the simulated clock, with a store whose calls are slow at random |

**Fix.** None. A deadline for a draft was weighed: an import of 16 million records rightly takes minutes, and a thread that spins can't be cancelled. A restart of the node publishes the import.

**Test.** `an_import_is_published_whenever_its_caller_leaves_and_its_region_is_deleted` keeps 40 of those seeds. It passes, as no test can be made to show the hang.
