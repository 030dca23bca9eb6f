# A sweep for first contacts found nothing

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** Watches with `NOT EXISTS` or `HAVING min(ts) > now() - …` said that they had swept a new entry, and missed its contact.

**Cause.** Bounds were also removed under a negation, and one removed bound made a question count as swept, though others stayed.

**Fix.** `SweepProof` allows only shapes in which more records give more rows, a row needs one entry, and nothing that moves with `now()` is left. Any other list has the warning `not_swept`.

**Test.** `SweepTest.aShapeIsSweptOnlyIfThatFindsAllAndOtherwiseSaysSo`.

**Cost.** Some questions that were swept, such as a count for each host over all entries, now say that they are not.

**Attempt to break it.** A model tester read the proof, and tried three shapes on real peers. Two were [wrongly accepted](threshold-over-entries-was-called-swept.md), and the third [missed a further port](further-port-is-never-swept.md).
