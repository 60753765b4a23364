# A wipe showed wrongly in answers and in the status

**How it showed.** During a wipe, searches found nothing and said `complete: true`. After a restart, the repeated order made the status say `wiped: false` for a moment.

**Causes.** The wipe left each region as a reassignment does, and a region that has been left needs no records to be complete. And each order was noted as a new wipe.

**Fix.** An assigned region is emptied, not left, and is incomplete without its records. An order that meets a wiped tablet with no version and no record does its work again, but changes no state.

**Tests.** `unconfirmed_captures_are_searched_wherever_a_wipe_stops` and `a_wiped_tablet_says_so_wherever_a_repeated_order_stops`.

**Cost.** None.
