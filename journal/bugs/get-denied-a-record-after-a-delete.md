# After a delete during a read error, `get` denied other records

**Found by** a test that lets a read error strike at each point of some corrections.

**How it showed.** `get` said that a sound record didn't exist, until the next step of upkeep.

**Cause.** If the key table can't be read, hiding a key hides every record that can't be read either. A later look-up then met no unreadable record, and took that for proof.

**Fix.** A snapshot remembers that it hides records which it couldn't read. A `get` that finds nothing there fails, and so does a list.

**Test.** `a_list_has_each_record_once_or_fails_wherever_a_read_error_strikes`.

**Cost.** None without damage.
