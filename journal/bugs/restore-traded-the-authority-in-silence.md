# A restore traded the certificate authority in silence

**How it showed.** An independent test of the cloud's fixes. The store had lost all of `tls/`, and a node had made another authority. The restore overwrote the backup's with that, and said nothing. And after an operator had removed `tls/exposed`, a restore brought that mark back, so no node started.

**Cause.** Only an update set aside the authority that it replaced. Marks were only ever added.

**Fix.** A restore also keeps the last as `tls/replaced-DIGEST`, and says how to go back to it. It can't choose: removing `tls/` is also how an operator replaces an authority, and no store knows which one tablets were given. A copy drops the mark once the store has the same authority without it. A mark that was made because a backup's own folder was open has content, and stays.

**Tests.** `crates/cloud/tests/node/restore/authorities.rs`, and `operations/restore_trades_the_trusted_authority_in_silence.py`.

**Cost.** A store that loses the mark passes for one whose operator has removed it, as it does to its own nodes.
