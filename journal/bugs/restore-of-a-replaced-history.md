# Going back to Monday's backup and then to Tuesday's revived deletes

**How it showed.** A random test put back any earlier backup, five times over, and held the result to a model. After a restore to Monday, a second
one to Tuesday's backup left deleted records in place, and said nothing.

**Cause.** The logs of Tuesday's backup and of the lost store part on Monday. All that the backup had after that was taken for writes that nodes had made since
going back, which nothing may override.

| Attempt | Verdict |
| --- | --- |
| Count slots that are dated before the lost store's own restore as old | Needed, but alone it is worse: Monday's deletes came round again, and emptied a region that Tuesday's backup had reloaded. Nor did the store in between know of a rollback to a version after Monday. |
| Record the digest of each lost slot that is carried over | Weighed on paper. A rollback's version would need a map from one history to the other. |
| Refuse such a backup | It is the natural move after going back too far. |
| **The date, and the version that each removal first made** | We do this. Each restore jumps past all earlier versions, so versions order the writes of every history. |

**Fix.** A carried removal, rollback or deletion is logged with its first version, and is passed over if the backup reaches that. A lost rollback that undoes nothing
here is logged too, as a record for a newer backup. The control log uses the same date, and no longer takes a restore's own edits for an operator's.

**Tests.** `restore/branches.rs`, and `restore/random.rs` with its model.

**Cost.** A few bytes for each carried version. One case is refused without `--accept-loss`: the lost store was rolled back to a version that an earlier restore
of this backup jumped over. Telling the backup's slots from later ones rests on two machines' calendars. Where the dates contradict each other and it matters,
that is refused too. No date can make a revoked token work again.
