# A busy link hid a delivery, and a healthy cell was left out

**Fixed.** Needless gaps in an answer, which named them.

**How it showed.** At 0cfa68a4d, one of 200 questions of `OwedAnswersTest` lacked six healthy sites. The test passed at later commits only because their random streams differ: 90 seeds of it passed before the fix.

**Cause.** A small block is posted, and counted as delivered once TCP had acknowledged *all* that was on the link. Other questions kept this link, of 250 ms, from ever being so.
A probe should then have asked after 0.6 s, but the callee's other frames put it off for up to 1.6 s. So the aggregator seemed to lag, and got a backup.
When the time came to choose, the root preferred the backup, which had nothing yet, to an aggregator that it took for stuck.

**Fix.** A reply to any later call on the same link proves the post delivered. Without one, the probe goes on time. The second change alone was a millisecond too late for that question.

**Test.** Two cases of `CallsTest`, on a link that is never idle. With the fix, the seed passes at 0cfa68a4d.

**What remains.** The root still gives up a cell whose block really is late, since waiting for it could cost the whole answer.
