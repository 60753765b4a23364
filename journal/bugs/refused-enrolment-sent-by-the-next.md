# A refused bulk enrolment was carried out by the next command

**How it showed.** `enroll --from --replace` got 403. The next run, with another roster and no `--replace`, ended a working tablet's token. An independent test of clients and files found it.

**Cause.** The saved request was dropped only after 400, 409 or 413, and any later run sent it unseen.

**Fix.** It is dropped after 401 and 403 too. A request whose outcome is unknown is sent again only by a run that asks the same for each of its devices. Any other run is refused, and keeps it.

**Test.** `test_an_enrolment_is_not_carried_out_by_a_different_one`.

**Cost.** After an interruption, rows may be added to the roster, but those of the last request must stay until it is finished.
