# A search of all regions mixed versions

**How it showed.** An independent test of queries: 458 of 500 grouped answers had a record twice. A test of the back office got hits of a region that the answer said it lacked. A check of a record of requests found `like` using a vector that the named version had deleted.

**Cause.** Each round, and the look-up for `like`, read the newest version, and the answer named the least.

**Fix.** The first read of a region pins its version. A node whose replica has moved on scans that version in the store. If a region is lost between rounds, they start again without it.
Starting again at each new version was rejected, as it need never end in a busy cloud. The pins follow a share's old bytes, and a node of 0.3.0 ignores them. If it answers from another version, the asked node searches in its place.

**Test.** `the_rounds_of_a_grouped_search_keep_to_one_version`, `a_grouped_search_has_no_hit_of_a_region_that_it_loses_between_rounds` and `a_search_of_all_regions_like_a_record_names_a_version_that_has_it`.

**Cost.** A scan of a region, when another search has moved its replica on between two rounds.
