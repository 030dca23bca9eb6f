# A pattern is one source, with a committed list of its logs

**The problem.** Seven bugs had one cause. A pattern was expanded in memory into up to 256 independent sources, which all started again when one appeared.
So it [forgot files](bugs/pattern-forgot-its-files.md), [filled the heap](bugs/burst-in-many-files-filled-the-heap.md), and [left out the newest](bugs/full-pattern-left-out-its-newest-file.md).
The follower of a single file had doubled no line in 328 rotations.

**The rule.** Every file that fits is being read, is finished, is older than the pattern and unchanged, or has a gap.

The options were reasoned through, and only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| Where progress lives | Each name keeps its bookmark. The pattern commits its names, a stamp for each, and when it began | One bookmark for all files. Every batch would rewrite it, and 0.2.0's would have to be converted |
| A renamed file | The new name goes on with the old name's log. The store refuses a stale bookmark, so both may try at once | Reading it again and relying on hashes. A withdrawal removes those, and two sources' equal lines are held |
| A log that was made and rotated during a stop | Its name is derived from its rotation's | Following the archive as a log. Its name changes at the next rotation |
| Bounding the heap | A thread for each configured source, and two permits for batches | A shared pool of two. It bounds the same, and needs its own scheduling and closing |
| Many files | All are followed, and the 256 latest stay open | A gap for those beyond a limit. Hourly files reach any limit |
| A last line without its newline | It is stored in the same log, and the bookmark stays before it | Moving the bookmark past it. A buffering writer would have the whole file read again at each pause |

**Taking over from 0.2.0.** A pattern without a list takes the names that have bookmarks, and the time of the oldest. That release never removed a bookmark, so a name
whose files have all gone leaves no gap at that one start.

**What is left.** A closed log that is written to and deleted between two listings, two seconds apart, leaves no gap. Nor does a file that is made and deleted during a stop.
