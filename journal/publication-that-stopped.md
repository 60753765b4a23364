# A node once stopped publishing an import

**How it showed.** A second reader of the tests ran `it_does_not_once_that_import_has_been_undone` again and again, at a load of 100 to 145 on 32 cores. One run hung for 100 s. The killed import was logged, two of its three blobs
were stored, and its edition was never made. The region's deletion was answered, and the next import waited.

**Cause.** Not traced. It may be a deadlock in the node, or the process may have been stopped from outside. There is no backtrace.

**What was tried.** About 2,200 more runs of the test and of a script with the same steps, most at a like load, all ended.

**Fix and test.** None.
