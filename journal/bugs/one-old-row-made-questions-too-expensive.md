# One old row made questions look too expensive

**Fixed.** Owed answer. It was found by an independent tester of the clients.

**How it showed.** A site had 70,000 flows of the last 13 minutes, and one from six days before. It turned away a self-join over a week as `too_expensive`, which another site answered in a second. A surge after a quiet week did the same.

**Cause.** Even the best case took the rate of the newest 15 minutes to have held ever since the site's oldest row.

**Fix.** `LogSampler` also notes how many rows the table has from before those 15 minutes, and the best case counts no more than that for the earlier part of a window.
The likely estimate, which `EXPLAIN` shows and by which plans are chosen, still goes by the rate.

**Test.** `EstimatesTest.oneOldRowDoesNotPassForAWeekOfLogs`, which fails without the fix.

**Cost.** One more count whenever the sample is renewed, of the rows that are in no segment yet. A site with a sparse history lets through more questions that will miss their deadlines. This is reasoned.

**Attempt to break it**, by an independent tester, on 5192752f, before the mends above. Sites with 3,000 sparse old rows, or with one old and one future row,
answered a self-join that 3c3d73b1 turned away, and empty or extreme windows did no harm. A hopeless triple join at the sparse site was now let in and missed
its deadline, which is the recorded cost.
