# Removals that keep their rows out

**The problem.** A removal ran once. Its rows stayed out only through bookmarks and line hashes, which have other purposes and lifetimes. Testers got them back
through a restore, a renamed file, the limit on size and a collector's memory. Now each removal leaves *bars*: hashes, each with a time up to which it holds.
They are in the store, and in the journal beside the key.

## Which records an erasure keeps out

| option | verdict |
| --- | --- |
| All of the address that are dated before the erasure | The first plan. But 0.2.0 promised that records which come later are stored, and most come some seconds late. Acknowledged rows would vanish, and a fast clock's erased rows would come back. It is used only for collectors, whose waiting data cannot be read yet |
| Each follower's place at the erasure | It covers no import, shipper or renamed file. Not built |
| The erased lines' hashes | A row does not know its line. Not built |
| **A hash of each erased row's addresses, ports and time** | Chosen. The time counts modulo a quarter of an hour, so another zone does not hide it |

A flood's victim has too many rows for that. So the newest 25,000 are hashed, in 200 kB, and older ones are barred by address and date.
Rows that a client posts to a table are never barred. Lines that state no time are dated anew at each reading, so they are compared without it, and held.

## Which lines a withdrawal keeps out

A line's text alone would also bar a retried packet's equal line. So it has two hashes, in 16 bytes: its text with its number, and its text with its values.
A replacement leaves only the second, so that a follower whose zone was corrected may store the line. A third hash names its source. Batches of 0.1.0 have no hashes, and are barred by their rows.

## When the journal is written

Writing it after the commit lost erasures on a full disk. Simply writing it first is wrong too: after a crash in between, the next start would withdraw
a replacement's old rows, without the new ones. So a draft is written first, and is renamed once the store has its ID. No room is reserved, and a full disk refuses the removal.

## Cost

Once there are bars, a file's batch takes up to four more statements, and before that two. This was not measured. The store drops bars by retention, and the journal never does.
The store's format stays 5, since it only gains side tables. The journal gains fields that 0.2.0 ignores.
