# One token's sketches stopped other regions' downloads

**Found by** an independent test of access and limits.

**How it showed.** 32 requests, each with a filter of its own, kept a tablet of another region waiting for over a minute, after the token's revocation too.

**Cause.** A token may have 32 requests, a node has 16 turns for downloads, and nothing ended work that had begun.

**Fix.** A token has four turns, and a revocation ends its downloads. A filter other than the device's own `first` is tested for one request at a time on the whole node. It isn't refused, as a download keeps its filter once that is withdrawn.

**Tests.** `one_tokens_sketches_leave_turns_for_others_and_end_with_its_revocation`.

**Cost.** A tablet's fifth download at once waits until one of the others is put together.
