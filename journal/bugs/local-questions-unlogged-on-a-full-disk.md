# Local questions went unlogged on a full disk

**Fixed.** Security. Independent model testers of the guards and of the promises each found it, at 6c7137c4.

**How it showed.** While the audit log was failing, five local questions gave unmasked records. The log had none of them, even after room was made.

**Cause.** Local questions had their own, weaker copy of the code that logs a start. It dropped the entry while the log failed, and never waited for its sync.

**Fix.** A local question waits for its entry's write. If that fails, the entry waits in memory and the question runs, since a site must be able to see what fills its disk. Once that queue is full, the question gets a 429.

**Test.** `AuditedPolicyTest.whileTheLogFailsJustThoseLocalQuestionsRunThatItWillHave`.

**Cost.** One sync before each local question, or up to a second while the log fails. A crash while the disk is still full loses the waiting entries.
