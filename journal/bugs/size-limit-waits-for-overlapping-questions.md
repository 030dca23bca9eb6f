# While questions overlapped without a pause, the limit on size was not applied again

**Fixed.** Owed answer. It was found by an independent tester of the operator's commands.

**How it showed.** With a limit of 100 MB, three analysts asked one long question after another. The retention mark moved once, and after five minutes the file had 451 MB. Without questions it stayed under 170 MB.

**Cause.** The room of deleted rows is freed by a checkpoint, which needs a moment at which no statement reads the store. That was tried once a minute, and the limit waited for it. The room of records that were dropped by age was held in the same way.

**Fix.** The store tries each second. If the logs are a tenth over their limit, or it has tried for an hour, it makes such a moment: new readings wait until the running ones have ended. It first lets the questions that still see the dropped records finish, without holding up others.

The first attempt, in 77d03965, had such a pause, freed no room on a real peer, and was undone. The reason was in DuckDB. A large commit beside a reading sets off a checkpoint that empties the write-ahead log but keeps the deleted rows, and the one in the pause was then skipped, since the log was empty.
So a checkpoint that has been put off now begins with a small write. With that, the case above stayed under 180 MB on a real peer, and every question was answered.

**Test.** In `RetentionTest`: `theLimitOnSizeIsAppliedWhileAQuestionIsAlwaysRunning`, `withoutALimitTheRoomOfOldRecordsIsFreedWithinAnHour`, `aQuestionThatStillSeesTheDroppedRecordsHoldsUpNoOthers`, and `theRoomIsFreedThoughDuckDbHasJustMadeACheckpointBesideAQuestion`, which fails without that write.

**Cost.** During a pause, the site's questions wait for its longest running statement, and it is named as missing from those whose deadlines pass. Batches go on, unless they must be compared with stored rows.
A pause took 2.5 to 4.2 s beside questions of 12 to 25 s (measured), and can take ten minutes at worst (reasoned). While questions overlap, the logs can pass their limit by a tenth, and by what comes in until the room is free.

**Attempt to break it**, by an independent tester, on 57565583, which had the first attempt. One analyst asked questions of two minutes at a site with a limit of 100 MB, while batches came
in and cheap questions were checked against them. Every count was exact, batches went on and the limit was applied, though the file reached 272 MB. The pause
kept the site out of all other questions for about 75 seconds.

**Another attempt**, by an independent tester of the store, on 658110ae. Three analysts overlapped for nine minutes at a site with a limit of 100 MB, with a
backup and a full disk during pauses, a kill at the end of one and a stop in one. Nothing hung, all 389 checked counts were exact, the file was never seen above
196 MB, and the backup restored exactly; a fault at the small write itself was not hit on purpose.
