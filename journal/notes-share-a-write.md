# Notes share a write

## The problem

Amid questions, a site has its collectors' batches noted once a second, and is a witness for eight others. That is 8 notes and 8 replies sent, as many received, and ten saves.
In a surge of 3,000 real sites, the commit and tripwire threads took 3.6% of each machine, the audit log included. `protocol/recovery` had 6% of the loop's samples, without its frames.
A fifth of those went to serialising the notebook, once for every note.

## The floor

Two promises set it, and neither may be narrowed.

- An answer lacks a second of a collector's batches at most. So there is a round a second.
- No batch is counted before its note has left for all eight witnesses, and four have it on disk.

So a second takes 8 notes, 4 replies, a mark, and one write of the notebook. We are at 16 frames and 3.9 saves, against 12 and 2.2.

## What was built

A question reads the snapshot that is noted already, for up to a second. So the next note has 750 ms to spare, less the gap between two questions. The site spends 250 ms on gathering batches, and gives the rest to the witnesses as `slack_millis`.
A witness begins its write when the earliest note would otherwise be late. A client's batch, a lone question and a new connection give no slack, and their call may pass one that has some.
No clocks are compared, and a witness of 0.3.0 simply writes at once.

## What each change gains

Ten real peers, one to a process, ran on three cores of a busy machine, with emulated links. A temporary build stood in for questions with a timer of 50 ms, showed each site's batches at a moment of its own, and changed the design every 8 s.
The figures are CPU ms for a site and second, for each turn. The code is cold at such rates, so a busy peer should pay less.

| design | loop, commit and tripwire threads | mean above no notes | in an earlier run of two turns |
| --- | --- | --- | --- |
| no notes | 10.0, 9.0, 8.4, 10.6 | | |
| before | 39.4, 40.6, 42.0, 40.1 | 31.0 | 25.9 |
| slack | 26.9, 27.9, 29.0, 27.9 | 18.4 | 16.6 |
| and a reply neither copies the incarnation nor verifies the old note: **chosen** | 27.1, 28.3, 27.3, 25.7 | 17.6 | 16.1 |
| and only four witnesses reply | 22.6, 22.3, 22.6, 24.9 | 13.6 | 13.9 |
| and only four are told | 19.2, 20.7, 20.9, 20.5 | 10.8 | 11.7 |

The second change is within the noise by itself. The commit thread's wakings fell from 32 a second to 11.

In `DiskBudgetsTest`, with five questions a second, a batch's saves fell from 9.8 to 3.9. With twenty, in `RecoveryTest`, a witness writes twice a second in place of eight times.

**The aim was a third, and it is missed.** The saves did fall that far, but the frames are most of the rest. Only the last row comes near, and it breaks a promise.

**The price** is that the four witnesses outside the quorum may have a counted batch's note in memory alone for up to half a second, where that was a round trip. An answer also lacks a collector's last 0.9 s more often.

## What was not built

- **Replies from four witnesses only** (the fifth row). The quorum then waits for the slowest of four, and not the fourth of eight. In a large pact one of them has always just stalled somewhere, and a silent witness could no longer be [passed the note](bugs/silent-witness-was-not-passed-the-note.md).
- **Telling four, and the others every few seconds** (the last row). If those four lose their disks, an image of the site is counted, where 0.3.0 noticed it.
- **A hub that bundles the notes of nine sites** (reasoned). It would take 4 frames for a site and round. But the replies would need signatures, four hops leave no time for a whole second's notes, and the sets of witnesses are no cliques.
- **Replies that ride on the witness's own note** (reasoned). That comes once a second, and a reply has half a second. It would save a quarter of the frames at best, and none where collectors commit in step.
- **Noting ahead, as with a lease** (reasoned). A rollback within the lease would look like a crash.
- **A round in three seconds** would give the third. It is a choice about how fresh answers are, and no matter of cost alone.

## What failed

Gathering whenever 250 ms were to spare delayed notes that had gone at once before. On disks of 0.7 s, questions then gave up on more of them, and `DiskBudgetsTest` counted 23% more frames than on quick disks. Gathering now needs 500 ms to spare.

## Slow disks

Invariant 18 holds for collectors' batches, which take 6% more notes and replies on disks of 0.7 s. It cannot hold for batches that are [confirmed without a quorum](bugs/resting-spares-were-not-told.md).
These are all frames for a batch that a client waits for, at 48 simulated sites, in the second minute, on one seed:

| a write takes | a batch a second: 0.3.0 | now | a batch in 10 s: 0.3.0 | now |
| --- | --- | --- | --- | --- |
| 7 ms | 17 | 16 | 28 | 21 |
| 0.7 s | 49 | 41 | 218 | 81 |
| 4 s | 42 | 35 | 45 | 67 |

## A second reading of the changed tests

No test of a loss became weaker, and five were added. `DiskBudgetsTest` and the test of batches that no client waits on are stricter. Two bounds on cost are looser, since the extra notes are what notices those losses.
A slow witness may get three calls for two. A short absence may cost 16 writes and 32 notes for each witnessed site, where it was exactly one of each, so that test would now miss a large rise in cost.
