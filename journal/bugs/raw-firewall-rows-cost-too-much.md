# A site declined a thousand whole firewall rows

**Fixed.** Owed answer, from the fix of [free text](addresses-in-free-text-left-as-statistics.md). An independent model tester of the fixes found it.

**How it showed.** `SELECT * FROM firewall … LIMIT 1000` needed 3,800 disclosed rows, where a question may take 3,000.

**Cause.** Because of `rule`, every column was charged as bytes that a plan could have filled as it liked.

**Fix.** The engine counts the bytes of the texts. If those are as stored, only they are charged in that way, and the other columns by their weights.

**Test.** `IncidentIT.aThousandWholeFirewallRowsAreReleasedUnlessTheirRulesNameAddresses`.

**Cost.** A few bytes in each batch that has a text.

**Attempt to break it**, by an independent model tester of the fixes. 1,000 rows were released, and 2,000 declined.
