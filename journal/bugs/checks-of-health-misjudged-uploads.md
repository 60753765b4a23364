# Checks of health misjudged an import's parts

**How it showed.** An independent test of the fixes found it. On a link that pauses for 12 s in every 40, an import of 5 MB failed after sending 39 MB. Behind a balancer, a frozen node held one up for ten minutes.

**Cause.** The first fix for [slow links](large-bodies-never-fitted-a-slow-link.md) waited for a large body while its URL answered checks of health. Those say nothing of the body's own connection.

**Fix.** That is undone. The body's own progress decides.

**Test.** `tests/faults/clients/import_fails_on_a_link_that_pauses.py` and `import_waits_ten_minutes_behind_a_balancer.py`, which take minutes and are run by hand.

**Cost.** None.
