# Read errors that passed destroyed both copies of a ledger

**How it showed.** An independent tester of the tablet made the opens of a ledger's files fail for a moment, and one more at the next start. Ten of ten captures whose deletes the tablet had acknowledged were returned again.

**Cause.** A save removes a file that gives a read error, to make it anew, and that failed too. At the next start one file was missing and one refused. Only two refusals counted as a failing disk, so a new ledger replaced the sound one.

**Fix.** Each open of such a file is tried 32 times. With no copy read, one file that won't open now fails the tablet's open, which changes nothing.

**Test.** `a_ledger_whose_only_file_will_not_open_is_not_replaced`.

**Cost.** A tablet whose last file of a ledger never opens again stays shut until that file is removed, as its error says.
