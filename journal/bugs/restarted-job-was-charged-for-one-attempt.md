# A job that started again was charged only for its last attempt

**Fixed.** A broken promise. An independent model tester of the guards suspected it from the code, at 6c7137c4.

**How it showed.** A job that outgrows its lane is stopped if the next is full, and starts again there. Up to 12 s of its work was then left out of `work_millis`.
One that was cancelled while it waited was charged for the wait. Neither was tried on real peers.

**Cause.** The engine said only when an attempt started, and `PolicyCheck` kept the latest start.

**Fix.** The engine also says when an attempt stops, and `WorkClock` adds them up.

**Test.** `AuditedPolicyTest.everyAttemptAtAJobIsChargedButNotTheWaitsBetweenThem`.

**What it cost.** A long question pays more at a busy site.
