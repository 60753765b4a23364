# The answers of promotions filled a node

**Found by** an independent test of nodes under stress.

**How it showed.** An idle node had 3 GiB of heap after 1,400 promotions of 10,000 long ids.

**Cause.** The task that forgets a job after ten minutes held its whole answer until then, even once the table had dropped it.

**Fix.** That task holds the job weakly, and each route keeps only its newest 32 MiB of answers.

**Tests.** `only_the_newest_long_answers_of_jobs_stay_in_memory`.

**Cost.** A late repeat of a promotion reads its answer from the log.
