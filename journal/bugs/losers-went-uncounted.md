# Losers to another folder's writes went uncounted

**Found by** the author of `overruled_writes` for held adds, and by the simulator's races.

**How it showed.** A write lost to a later one from another folder of its name, and `overruled_writes` stayed 0. The winner was a held add, or in a region that the tablet had left.
Either the reply to the loser's upload was lost, or its folder had sent a still later write with it or before it.

**Cause.** No receipt tells of such a loser, and only that reply did. The cloud looked for losers only if the name's highest time was not the folder's own.

**Fix.** A folder that hears of another's time notes its unconfirmed writes under it. It sends each until an upload of it is answered, after all unsent writes.
The cloud also looks if the region had a later add, which one folder's uploads never cause, or if a region that was left had a later delete.

**Tests.** `a_loser_to_a_held_add_is_counted_though_its_reply_is_lost` and `a_loser_is_counted_though_its_folder_sends_a_later_write_first`.

**Cost.** Such writes may be uploaded twice. [Both faults together](loser-behind-a-later-write.md) still hide a loser.
