# Masking a long text could not be stopped

**Fixed.** Crash. An independent model tester of the guards found it, at 6c7137c4.

With 200 records whose `rule` had 60,000 colons, a job ran on after its deadline, and the site reported `work_stuck`.

**Cause.** `AddressesInText` tried about 50 prefixes at each position, and never looked for an interruption.

**Fix.** It looks at every candidate, and tries no prefix that has three colons in a row.

**Test.** `AddressesInTextTest`.

**Cost.** None that we know of.
