# An erased address stays in free text

**Open.** A leak. A model found it by reading the code and the manual.

**How it shows.** After an erasure, another record's `rule` still names the address. So do the history and standing questions' events, which have no test.

**Cause.** `HostErasure` looks only at the two ends of stored records, and at held lines.

**Likeliest fix.** Withdraw or rewrite records whose text names the address, and erase it from events too.

**Test.** `HostErasureTest.soDoesAnAddressInARulesName`, which is expected to fail.
