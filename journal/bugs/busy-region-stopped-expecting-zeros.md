# A busy region's tablet stopped expecting zeros after one loss

**How it showed.** In a region that changed every 3 s, a delete took 57 s to arrive after a second silent loss, and not 15 s.

**Cause.** A proxy that buffers looks like a lost node, so after one missed zero a tablet expected none until one came. A busy region's polls are all answered before their first zero.

**Fix.** Any held poll whose reply begins in time restores the expectation. The exception is the ten minutes after a reply has begun late, as that shows a live node whose zeros don't arrive.
Without it, a tablet behind a proxy that buffers would drop its connections in each lull after a burst of changes.

**Tests.** `a_delete_arrives_as_soon_after_each_loss_though_the_region_is_too_busy_for_any_zero`, and `bursts_of_changes_behind_a_proxy_that_buffers_cost_no_connections` for the exception.

**Cost.** Behind such a proxy, the first lull after ten busy minutes costs one more poll and new connections.
