# Listing conflicts

## The problem

Two folders of one name can write an id without knowing of each other. The clocks then pick the winner, and [some wrong clocks leave no trace](bugs/calendars-that-leave-no-trace.md), so no rule picks the later write every time.
Each new case in `dating.rs` mended one history and broke its twin. A lost tablet that beat its replacement did so silently, since only a folder's own losers were counted. That count was an event in one reply, so a lost reply or a search of over 3 s lost it.

The order of writes stays as it is, and `dating.rs` takes no further case. Every such meeting is listed instead, whichever write wins. The earlier write can still win.

## The design

There are two halves. The log itself shows two adds that clash, as [a later note](clashing-adds.md) tells. The rest needs the folder's word, since content can't tell a blind delete from a knowing one.

A tablet's clock passes every time that it hears of. So a write surely follows all that its name had in a region's log at the folder's last contact. Only a write of another folder that was logged after that contact, and before this one, can have been ordered by calendars.

1. A region notes the last slot of each recent stream. Each reply to an upload gives the last slot of any stream that the upload didn't ask about.
2. A tablet keeps an *accounted* slot for each region. If that reply's slot is no higher, and no stream has grown beyond the folder's own end of it, nobody else has written, and the accounted slot moves on. It also moves at any contact while no write is unconfirmed or unchecked.
3. Otherwise the writes that the reply confirms are *unchecked*. So are those that a survey confirms. That is saved with their confirmation.
4. Once nothing is left to send, the tablet asks about their keys, with its accounted slots and its own streams. The node searches the log by the index of ids. It stores each conflict under the slot of the second write, and only then answers.
5. The tablet saves the answer and forgets those unchecked writes, in one save. Any step may be repeated.

A check that fails gets 503, so the sync doesn't end. The next one has half as many keys.

After a lossy restore, the back office's writes beat what is sent again, and [the log shows each add that loses so](bugs/repeated-delete-ended-a-later-capture.md). A write that no lost history had confirmed [may be no resend](bugs/open-earlier-opens-corrections-lose.md). It is always checked, and listed if it meets the back office's, whichever wins.

A conflict is settled by a higher write, or by an equal one in a later slot, which the listing looks up. Its object goes when its slot is collected.

This removed the resending of writes for a verdict, and the tablet's guesses from the highest time. The cloud's `upload/overruled.rs` stays for tablets of 0.4.0. Receipts still count losers too, which covers the back office's writes after a restore.

## What was weighed

None of these was built.

| Option | Why not |
| --- | --- |
| The tablet keeps the only list, and its polls report it | The office would lose it when the found tablet is put away, or when the other folder polls. |
| The cloud decides as it logs a write | Each upload would have to name all of the folder's streams, and wait for a search. |
| The cloud scans the slots since the accounted one | A busy region has two slots a second, and a tablet may be away for weeks. |
| The tablet sends its keys' hashes | The index of ids uses another hash, so the tablet reads the keys from its log. |
| A check also reports writes that were logged after the folder's | Those may be knowing corrections, as for [a restored folder](bugs/restored-folder-counted-false-losers.md). Their own folder lists them if they aren't. |

## Cost

A reply has one more number for each region, and a checkpoint one for each recent stream. A lone folder makes no further request, except after a lost reply that a survey makes up for, a restore, or a checkpoint of 0.4.0. A backup lists one more folder for each region.
A restored folder with 1,000 unsent captures, which its original had sent, sends 29 KB in all.

## Limits

- A blind delete is listed only once its folder has asked. One that is cut off for good just after its upload never does, nor does a tablet of 0.4.0. The same holds for an add that has a delete between itself and the other folder's.
- A write that has left the log is not found. If it wins, the loser is still counted.
- A check also lists two folders that add the same content under one key. Two that write it in different regions are not listed.
- A capture that can no longer be read from the tablet's disk is not checked.
- A reply has witnesses of eight former regions at most. Another folder's delete in only an older one goes unnoticed.
- The accounted slot stays while any write is unsent, so a knowing correction that is made meanwhile is listed too. After a restore that slot is 0, and the folder's last version stands in for it. That misses the writes which the restore has carried over under new versions.
