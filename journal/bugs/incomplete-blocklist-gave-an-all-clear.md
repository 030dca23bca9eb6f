# A blocklist that was known to be incomplete gave an all-clear

**Fixed.** A false all-clear. Found by an independent model tester of the connectors.

**How it showed.** With one of two files missing, a join with the blocklist had 0 of 4 hits, and no warning. With a malformed line it had 3 of 4.

**Cause.** The loader told only the operator.

**Fix.** From a start or a failure until its files are in force, the loader shows a `not_stored` gap of the blocklist. A loaded or imported list with a line that was not understood says so in its bookmark.
`IncompleteLists` makes that a `malformed` gap of just the snapshots that have this list. An ordinary stored gap would outlast the list, and end with retention.

**Tried again.** An independent model tester tried to break the fix, and found two lists that still had no gap. Both have it now.
A last line that may be cut, like any line over 1 MB, was dropped without being begun, so its problem passed for a remark on the entry before. And a list that was imported as a table never got the bookmark's word.

**Test.** `IncompleteListsTest`, `BlocklistsTest.aListThatIsNotLoadedIsAGapOfTheBlocklistAlone` and `aLineThatIsNotUnderstoodIsAGapWhileItsListIsInForce`.

**Cost.** One statement for each new list. A list with a title that is no comment gives a warning until that gets its `#`. A list that release 0.2.0 stored has no such gap until it is loaded again.
