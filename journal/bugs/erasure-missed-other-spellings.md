# An erasure missed other spellings of its address

**Fixed.** Security. An independent model tester of the guards found it.

**How it showed.** An erasure of `203.0.113.177` left a flow from `::ffff:203.0.113.177`. One of an IPv6 address left a held line that had its long form.

**Cause.** The schema keeps the two forms apart, and lines were searched for one spelling.

**Fix.** The other form is erased too if a row has it. Lines are searched for every spelling of an IPv6 address.

**Test.** `HostErasureTest`.

**Cost.** One more look-up, and at times a second batch.

**The erasures of 0.2.0** left such rows too: erase those addresses again. Doing that at the upgrade [lost data](upgrade-erased-later-mapped-rows.md), and was undone.
So the upgrade names each such address under `withdrawals_lost`, while a row has its other form (`WithdrawalTest.theMappedFormThatAnOldErasureLeftIsReportedUntilItIsErased`).
