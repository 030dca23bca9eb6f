# Files that are deleted unseen, and writers that die

## The problem

[The rule for followers](proving-continuity.md) left three histories with missing rows and no gap.

1. logrotate compresses a log while the peer is stopped, and its writer goes on in the deleted file.
2. The same happens while the peer runs, to one of a pattern's logs beyond the 256 that had a follower.
3. The writer dies. The file is whole, and answers say that nothing happened.

`FollowedHistoriesTest` had avoided all three: it always told the daemon of a rotation during a stop, had one log in a pattern, and had no packet that was not logged.
Once it reached the first two, 6 of 24 seeds of the new history failed.

## A deleted file

**Every file that may get lines is open, and the position names it. If a named file cannot be opened again, there is a gap.**
Those files are the live one, and each earlier one for which Linux does not rule out a writer (`WritableFiles`). A new archive whose original was never open counts as such a file too.

This replaces the flag that said "a deleted file has a writer", which knew only of deletions that the peer had seen. It also closes a fourth history: after a restart, a rotated file with a writer was not opened again, so a later compression took its late lines.

The first history has the same bytes as one in which the writer was told in time, so its gap is the doubt `unwatched`. The second need not be in doubt, since the peer is running.

| for a file that is compressed during a stop | result |
| --- | --- |
| Compare the archive's birth with the next file's first line | Not built. It compares a device's clock with the file system's, and says nothing of a second writer |
| Look for the writer in `/proc` | Not built. It needs `CAP_SYS_PTRACE`, and the writer has usually closed the file by then |
| A gap after every rotation during a stop | Not built. It would also cover a file that is made and removed by hand, but every plain rotation would pay for that |
| A gap if a file that could get lines is gone | Chosen. One rotation with `delaycompress`, or any number without compression, leave none |

| for a pattern's other logs | result |
| --- | --- |
| A gap at each compression | Not built: an ordinary night would leave one |
| A follower for each | Not built: each has a buffer of 64 KB, and is polled twice a second |
| One descriptor for each (`RestingFiles`) | Chosen. Beyond half of the process's limit, the rule above gives a gap |

`FileHandle` opens its descriptor through libc, because Java hides the number. With the number, finding a moved file is one `readlink`. Before, it was a search of all descriptors, which would have been quadratic with thousands open.

On a real peer, the real logrotate compressed 600 logs of one pattern, and 60 of their writers went on in the deleted files. Before, 1,226 of 1,260 lines were stored; now all are. That was one run each, and took 77 and 83 s of CPU.
Both runs had the gaps `unwatched` and `held`. Compression alone left none. The first remains needless: it came also without late lines, once the new files were written to. A round of 600 logs took over ten seconds there, which is how long an empty file may go unwatched.

## A dead writer

A dead writer and a quiet network leave the same file, just as they send the same nothing to a listener. So a followed log gets the listeners' watch: three usual pauses, and a minute at least, are the gap `silent_sender`.
Asking Linux whether the file has a writer would not do. rsyslog keeps the file of a dead firewall open, and other writers close theirs after each line.

- A backlog teaches no pause. Otherwise an old file that takes five seconds to read would be silent for a week.
- Names that differ by a date are one writer. Otherwise each hourly file would fall silent.
- Judging pauses by the records' own times was not built. It would find a writer that died and came back within one stop, but would also fill every quiet log's past with gaps.

## What it cost

- A stop during which `compress` runs leaves `unwatched`, usually needlessly. So does one during which a pattern's old daily file is packed.
- A quiet log has needless silences until its longest pauses have come twice, and they stay. A pattern whose files are numbered, and not dated, has one for a week after each file.
- One more descriptor for each followed log, and one more commit at a rotation.

## Wrong guesses

- The gap was first committed before the next file was chosen, so a file that was gone gave both `missed_file` and `unwatched` for one span.
- A log beyond the 256 gets a new follower for each step, which forgot that its empty file had been watched. An ordinary `create` rotation then left a gap, in 2 of 24 seeds. That was older than this change.

## What is still not known

A file that is made and destroyed by hand unseen. A second writer that goes on in a lost file after the first has come back. A writer that dies before it has written in five different seconds, or dies and returns within one stop. One of several devices in one file.
