# A folder's link that moved twice in a pause lost a day with no gap

**Fixed.** Lost data. A model tester saw it at 4152a8b68, once by name and once by pattern.

**How it showed.** `current` led to `2027/01/10`, then to `11`, and then to `12`, while the peer was paused. The lines in `11` were not stored, and there was no gap. So it was if the folder itself was moved far away twice, or a pattern's folders were named `20270110`.

**Cause.** The open file was read to its end, so nothing looked lost. Only the first folder was watched, and later files were sought only beside the link.

**Fix.** `FolderTrail` notes which folder a path leads to. If that has changed during a pause, or a pattern's stop, it demands proof: the last folder lies beside the new one, and no third one there has a later file of the log's that will stay unread. Otherwise there is the gap `unwatched`.

**Not chosen.** Watching each part of the path with inotify, which would count the moves exactly. A busy `/tmp` or `/var` would then fill the one queue during just such a pause, and it tells nothing of a stop.

**Wrong guess.** That any third folder which has changed is suspect. An unrelated neighbour then gave needless gaps in three tests.

**Test.** `UnusualLogsTest.aFoldersLinkIsMovedTwiceInAPause` and `aFolderIsMovedFarAwayTwiceInAPause`, whose eight cases failed before. `oneThatLeadsToNoUnreadFolderLeavesNoGap` guards against a needless gap.

**Cost.** One `stat` at each look. A single move to another parent, as from `01/31` to `02/01`, leaves a needless gap if it falls in a pause of over ten seconds.
