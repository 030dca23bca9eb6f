# While questions overlap without a pause, the limit on size is not applied again

**Open.** Owed answer. It was found by an independent tester of the operator's commands.

**How it showed.** With a limit of 100 MB, three analysts asked one long question after another. The retention mark moved once, and after five minutes the file had 451 MB. Without questions it stayed under 170 MB.

**Cause.** The room of deleted rows is freed by a checkpoint, which needs a moment at which no statement reads the store. That is tried once a minute, and the limit waits for it.

**Fix.** One was tried, in 77d03965, and undone. It made new readings wait until the running ones had ended, so that a checkpoint could succeed. The retention mark then moved each minute, but the file still reached 440 MB on a real peer,
for a reason that was not found. So it dropped records and could hold up a site's questions for ten minutes, and freed no room. Applying the limit without the checkpoint would free none either.

**Test.** `RetentionTest.theLimitOnSizeIsAppliedWhileAQuestionIsAlwaysRunning` is expected to fail.

**Cost.** None, since nothing has changed.

**Still open.** While long questions overlap at a site without a pause, its logs can grow past `retention.gigabytes`, and a disk that fills refuses batches. The limit is applied again at the first check that finds no question running.

**Attempt to break it**, by an independent tester, on 57565583. One analyst asked questions of two minutes at a site with a limit of 100 MB, while batches came
in and cheap questions were checked against them. Every count was exact, batches went on and the limit was applied, though the file reached 272 MB. The pause
kept the site out of all other questions for about 75 seconds.
