# Writes that came back after an outage were neither synced nor checked for a torn call

**How it showed.** Two of the simulator's 2,000 seeds ended with a damaged log, or with answers that stayed incomplete. In both, the app
was killed during an add, the next open couldn't read that segment, and a later power loss took the writes away. An app that had sent the
add again had been told that it was saved. Staging it showed a second fault: three of a call's six captures came back.

**Cause.** An open syncs the unproven end of the newest segment, and drops a call that was cut short. One that can't read that end leaves
numbers free for it. Whoever found those writes later took the segment for a closed one, all of which an open has accepted.

**Fix.** In an end that no open has read, a write is durable only if a later entry says so. The rest is checked for a torn call, and
is written and synced again before the table takes it back.

**Test.** `a_call_that_was_cut_short_before_an_outage_comes_back_durable_and_whole_or_not_at_all`.

**Cost.** One sync when such a segment returns.
