# A stray file in `captures/` kept a tablet from opening

**How it showed.** After a `Thumbs.db` or an export was saved in `captures/`, every open and the rescue export failed with "File exists". An independent
tester of the clients found it, and so did reading the code, within the same hour.

**Cause.** Any name there that a region could have was taken for a former region's log.

**Fix.** What is not a folder is passed over, and is renamed if a region comes to need its name. A tester of the first fix found that case, and links.
A link that leads nowhere may be a log on a card that is away. So a move to a region of its name fails with the cause, before it is saved, and the tablet still opens.

**What failed.** That also passed over a former region's log on a card that was out. Another tester of the clients showed that the tablet then said `pending: 0`, a delete was undone when the card came back, and
`export --device` replaced a good file with an empty one. Such a link now counts as a log if the folder has that region's index, or its saved state names the region, and the open fails with the cause.
`export --device` and `verify` also fail if any region has an index and no log. [An empty mount point](empty-mount-point.md) needed a fix of its own.

**Tests.** `a_stray_file_among_the_logs_lets_a_tablet_open` and `a_former_regions_log_that_is_away_is_not_taken_for_an_empty_one`.

**Cost.** One listing for each region at an open.
