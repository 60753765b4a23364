# A cut in an answer ended a call that had taken effect

**How it showed.** An independent tester of the clients cut replies at random bytes. 28 of 1,651 writes failed although they had taken effect, and their keys were thrown away. An enrolment lost its only token that way.

**Cause.** The Rust client read a body only after its retries had ended. In Python, a reply that was cut within its head parsed as a success with no body, and was taken for a login page.

**Fix.** Both read an answer whole before they stop retrying. One that states no length counts as cut if its JSON ends early.

**Tests.** `an_answer_that_is_cut_is_asked_for_again`, for the commands and for Python.

**Cost.** None.
