# While questions overlapped without a pause, the limit on size was not applied again

**Fixed.** Owed answer. It was found by an independent tester of the operator's commands.

**How it showed.** With a limit of 100 MB, three analysts asked one long question after another. The retention mark moved once, and after five minutes the file had 451 MB. Without questions it stayed under 170 MB.

**Cause.** The room of deleted rows is freed by a checkpoint, which needs a moment at which no statement reads the store. That was tried once a minute, and the limit waited for it. The room of records that were dropped by age was held in the same way.

**Fix.** The store makes such a moment: new readings wait until the running ones have ended. It does so once the logs are a tenth over their limit, or after sixty checks in a row have failed.
A reading now also counts as running until its transaction has ended, and not only its statements. Applying the limit without the checkpoint would free no room, and could drop too much, since the blocks of dropped segments still count as used.

**Test.** In `RetentionTest`: `theLimitOnSizeIsAppliedWhileAQuestionIsAlwaysRunning` and `withoutALimitTheRoomOfOldRecordsIsFreedWithinAnHour`. Both fail without the fix.

**Cost.** Reasoned: during such a pause, the site's questions wait for its longest running statement, which is ten minutes at worst. The site is named as missing from those whose deadlines pass. Batches go on.
While questions overlap, the logs can pass their limit by a tenth, and by what comes in until the next check has ended.
