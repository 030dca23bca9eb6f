# A follower proves continuity, or records a gap

## The problem

Three listed bugs lost lines of a followed log with no gap, and two more were found beside them. All five took a lack of evidence for evidence.

- A deleted file was closed after five minutes if "its writer had moved on", which was guessed from the new file having lines.
- After a stop, a file that had been empty, or a pattern's log between two files, counted as whole unless something showed a loss.
- `copytruncate` loses what is written between its copy and its truncation, and the follower said nothing.
- A file was known by a hash of its inode and its birth time. Where a file system keeps none, Java gives the last write's time, so each write made another file. On ramfs, 20 of 30 lines were stored.

## The rule

**A file is closed only when Linux says that nobody can write to it.** A read lease is granted only then (`LinuxFiles`). **Where nothing proves that no line was lost, there is the gap `unwatched`**, which raises no alarm.
The proofs are the last stored line, the empty file's inode under another name, and the last known rotation. docs/ingest.md lists the cases.

A file's birth is now part of its name only if `statx` says that there is one. The hash is unchanged where there is, so earlier bookmarks hold. Without births an inode's number may have been used again, and proves nothing after a stop.

## Options

| for a deleted file | result |
| --- | --- |
| A timer, as before | Lost lines in two cases, and kept 11 of 12 deleted files open in a third |
| Keep it for ever | Loses nothing, and fills the disk |
| A read lease | Chosen. It needs `CAP_LEASE` or the file's ownership |
| inotify: `DELETE_SELF` comes at the close only if nobody else has the file | Not built. It needs no capability, but answers only after the close, so it saves no line. It could spare a peer without the capability its needless gaps |

| for `copytruncate` | result |
| --- | --- |
| A gap only if the log was busy around the rotation | Not built: one line in a quiet log is lost in silence |
| Count inotify's events between the copy and the truncation | Not built: Linux merges a write with the truncation that follows it |
| A gap at each | Chosen. Both histories leave the same files |

## What it cost

- Each `copytruncate` leaves a gap of an hour or more, since flows are dated by their start. So does a stop on an empty file that is then written to. Both are usually needless.
- Without `CAP_LEASE`, rotated files stay open up to 64 and 1 GB. From then on each deleted one leaves a gap. The bound is the site's, since 64 for each of a pattern's 256 open logs would be all of the service's descriptors.
- About 370 lines, of which 97 call the kernel. Only the guess about the writer could be deleted: the other searches are the proofs.

## Wrong guesses

`FollowedHistoriesTest` found each of these in the first version.

- "The peer was away" stayed true for as long as an earlier file was open, so an empty file that had been watched all along got a gap (1 of 24 ordinary seeds). The empty file has its own flag now.
- A file that is empty at two looks was taken to have stayed empty. Its time shows that it was filled and truncated.
- A pattern dropped a log whose file had moved to `olddir`, and closed that file under its writer. It now waits for the lease too.
- While a truncated file was sought, the empty one in its place was not kept open, and was deleted unseen.
- The gap of a lost writer began at the newest record, which moved on when another file was read.
- A deleted file of one second's lines passed for a retry of its own archive, and was held again (4 of 130 ordinary seeds). That one was older than this change.

## What no reader can know

A file that is made and destroyed by hand between two looks, or within one stop, leaves no trace. Nor does what a writer adds to a file that was deleted during a stop, but the deletion itself does, and [is now a gap](unseen-writers.md).
After a restart, a lost writer's gap ends when the live file has lines, though a second writer may go on. If a pattern's name has no file, it ends a week after the last line, or a retired host would leave a warning for ever.

## An independent attempt

A model that had written none of this had the real rsyslog write 32 logs in neighbouring folders, and logrotate turn them five or six times. Eight rules (`create`, `nocreate`, `olddir`, `dateext`, compressors) each had a busy and a quiet log, followed by name and by pattern.
The runs had reloads, stops, kills, rotations during a stop, an upgrade from 0.3.0, and a peer on ramfs that owned no file. All 39,968 lines were stored once. With `copytruncate` or `renamecopy`, 1 of 5,488 was lost, inside a gap.

| found | cause | now |
| --- | --- | --- |
| A peer without leases lost lines outside any gap, if it restarted while a writer had the deleted file | "Unknown" was saved as "no writer" | Such a file may have a writer until a later one has lines. It costs that peer a gap if it restarts after `compress`, before the log's next line |
| The same under a pattern whose name had no file, even with leases | The gap ended at the restart | It lasts until the name has lines, or a week. Without leases it is not stated, since names that go for good are ordinary |
| Quiet logs got `missed_file` and a week's alarm in all four ordinary runs, with nothing lost | A neighbour's rotation passed for the log's own while the neighbour had no live file. And an empty rotation in `olddir` passed for an unread one | Both are ruled out. 0.3.0 raised such alarms too |

A pattern of 2,600 logs in a heap of 1 GB stored each line once, but took 172 s over a rotation on four shared cores, and left a needless `unwatched` gap. After a rotation during a stop it had 38,478 of 39,000 lines at 241 s, with the rest in a `not_stored` gap, when the run was ended.
