# A lost certificate authority was made anew, and the backup took the new one

**How it showed.** An independent test of the operator's tools: the store lost `tls/authority`. `verify` passed, a node made another, and the next update overwrote the only copy of the real one. Another test found that a backup dropped `tls/exposed`. Reading showed that a restore kept a backup's authority although the operator had replaced it since.

**Cause.** Nothing told a store that had lost its authority from one that never had any, and each command copied that one object by its name.

**Fix.** `tls/issued` says that there has been one, so nodes refuse and `verify` fails. Removing all of `tls/` still replaces it, and an update then keeps the last as `tls/replaced-DIGEST`. Both marks go wherever their authority goes. A restore takes the lost store's authority.

**Test.** `a_lost_authority_is_reported_and_is_made_anew_only_if_all_of_tls_is_removed`, and two in `crates/cloud/tests/node/restore/notes.rs`.

**Cost.** A few small reads at a node's start and in a backup.
