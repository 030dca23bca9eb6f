# A further port of a listed address was never swept

**Fixed.** A missed alarm. It takes no fault.

**Found by** a model tester, on real processes.

**How it showed.** A watch joined flows with a list by address and port. The list had `192.0.2.77,80`, and gained `192.0.2.77,8080`. A contact with that port two days before was never reported, and there was no warning. When the address came with both ports at once, it was.

**Cause.** An entry was new only if its address was, because feeds keep changing the scores and dates beside it. Ticks did find later contacts.

**Fix.** An entry is new to a watch if it is new in the columns that the watch compares with records, apart from dates. `MatchedColumns` takes those from the bound tree, and `ListHistory` numbers the entries once more for each such set.

**Not chosen.** Calling every further row new repeats the alarms of each watch that matches by address alone. Numbering each column by itself misses a new pair of an old port and an old protocol.

**Test.** `NamedListsTest.aFurtherPortOfAListedAddressIsNew` and `SweepTest.onlyColumnsThatAreComparedWithRecordsAreMatched`. On a real peer, a watch by port reported each of two further ports, one of them after a restart, and a watch by address repeated nothing.

**Cost.** For each such set, a list's file has one more number for each row, and a refresh one more pass.
