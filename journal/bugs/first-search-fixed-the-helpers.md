# A first search in the background fixed the helpers for good

**How it showed.** A tablet answered one search on one core, and was then given all of them. No later search used a second core.
Android does that to every app that starts in the background. A first search from a thread of low priority likewise left helpers of low priority.

**Cause.** The helpers were made once for each process. They took their number, their cores and their priority from the thread that searched first.

**Fix.** A team of helpers serves only callers that have its founder's cores, scheduling policy and niceness. A caller that stands otherwise founds a team of its own,
and one with a single core needs none. The four teams that were used last are kept, and the helpers of any other end.

**Tests.** `first_search_in_the_background_leaves_one_core_for_good.py`, and `a_first_caller_on_one_core_or_of_low_priority_does_not_decide_for_later_ones` in `host`.

**Cost.** Three system calls in each long search, and four sleeping threads for each further team.

**Other designs.** Moving the helpers that exist mends the cores but not the priority, which an ordinary thread may never raise. One team that is replaced at each change
would start four threads for every search of an app that calls from two threads in turn. A change of a control group's processor quota alone is still not noticed.
