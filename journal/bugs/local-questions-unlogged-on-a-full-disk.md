# Local questions went unlogged on a full disk

**Fixed.** Security. Independent model testers of the guards and of the promises each found it, at 6c7137c4.

**How it showed.** While the audit log was failing, five local questions gave unmasked records. The log had none of them, even after room was made.

**Cause.** Local questions had their own, weaker copy of the code that logs a start. It dropped the entry while the log failed, and never waited for its sync.

**First fix.** A local question waited for its entry's write. If that failed, the entry waited in memory and the question ran, since a site should be able to see what fills its disk.
A model then noted that a crash lost up to 10,000 such entries. Whoever could fill the disk could so read unmasked records and leave no trace.

**Fix.** A local question runs only once its entry is on the disk, like any other. The log's reserve, of about 3,000 questions, is what serves on a full disk.

**Test.** `AuditedPolicyTest.whileTheLogFailsNoLocalQuestionRuns`. It replaces a test that demanded the first fix.

**Cost.** One sync before each local question. Once the reserve is used up, local questions get a 429 until there is room, and so do local standing questions' ticks.
