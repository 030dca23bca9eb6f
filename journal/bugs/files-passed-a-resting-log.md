# Files that passed while a log had no follower left no gap

**Fixed.** Lost data. A model found it by reading [the fix for new names](new-names-files-left-no-gap.md).

**How it showed.** A file came to a name and was deleted, with no gap, in three cases: the name's log rested, as all beyond a pattern's 256 latest do; it had been listed and awaited its first turn; or the peer stopped before that turn.

**Cause.** Two counters each knew a part of the time. The pattern counted a name's files until it became a log, and a follower from its first look until it was closed.

**Fix.** A pattern and its followers share one `Arrivals`, which lasts as long as the pattern. Each file that comes to a name is opened, or goes on to another name of the pattern, or is reported to whoever has the name then, who finds it among the rotations or states `unwatched`.
A log with such a report is woken. A listed name without a bookmark is owed one file after a restart. That replaces `NewNames`, the pattern's own count of rotations, and an inotify listener for each follower.

**Wrong guess.** That a rotation always stays on its log's account. Under the pattern `*`, a rotation whose log has no other file becomes a log itself, and `PatternFollowerTest`'s histories showed a needless gap. Opening it now settles the account.

**Test.** `UnusualLogsTest.aFilePassesUnderTheNameOfALogThatRests` and `aListedNameLosesAFileThatWasNeverOpened`.

**Cost.** A listed file that is renamed within the pattern during a stop before its first turn leaves a needless gap.

**Attempt to break it.** A model tester rotated a new name twice in a pause, and compressed its oldest file. All lines were stored, and there was the gap `unwatched`. That is [the rule for an archive whose original was never open](../unseen-writers.md), and stays:
a writer that had gone on in the deleted original would have lost lines, and left the very same files.
