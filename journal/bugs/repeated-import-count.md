# A repeated import answered with another count

**How it showed.** In the simulator, a late copy of an import answered `{"version":7,"count":38}`, where the first had said 24.

**Cause.** The count was that of the newest published version. A repeat normally gets the stored answer, but the store had refused to keep it.

**Fix.** The count is read from the manifest of the import's own version, which the link that leads to it has. Once that link has expired, the
repeat gets a 409 that says that the import took effect. Failing every import whose answer can't be kept would have left two copies that
run side by side free to differ.

**Test.** `an_import_whose_answer_was_not_kept_gives_the_count_of_its_own_version_again`.

**Cost.** One look-up of a link, if a later version is published already.
