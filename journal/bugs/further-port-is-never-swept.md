# A further port of a listed address is never swept

**Open.** A missed alarm. It takes no fault.

**Found by** a model tester, on real processes.

**How it showed.** A watch joined flows with a list by address and port. The list had `192.0.2.77,80`, and gained `192.0.2.77,8080`. A contact with that port two days before was never reported, and there was no warning. When the address came with both ports at once, it was.

**Cause.** An entry is new only if its address is, as the manual says, because feeds keep changing the scores and dates beside it. Ticks do find later contacts.

**Tried.** Nothing was built. Calling every further row new would repeat the old alarms of each watch that matches by address alone. The list's history would have to number rows, and each watch tell them apart by the columns that it compares.

**Test.** `NamedListsTest.aFurtherPortOfAListedAddressIsNew`, which is expected to fail.
