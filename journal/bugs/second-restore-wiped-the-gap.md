# Restoring the same backup again wiped the gap of an accepted loss

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** After a restore, an acceptance and the same restore, a question about the lost time got 0 with no warning.

**Cause.** Only the state folder had the time of the loss, and it went back.

**Fix.** The site's signed notes carry that time, so its witnesses and marks give it back.

**Test.** `RecoveryTest.anAcceptedLossIsStillAGapAfterTheSameRestore`.

**Cost.** Seven bytes in the notes of a site that has lost logs. Earlier releases keep the field unread.
