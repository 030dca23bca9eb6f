# Flows that come again in another format count twice

**Open.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** One file of nfcapd was imported from `nfdump -o json` and from `-o csv`. 2,233 of its 2,285 flows were doubled.

**Cause.** Records of different line formats are never compared, and the CSV lacks the milliseconds.

**Likeliest fix.** Hold an imported flow whose ends, counts and second equal a stored one's.

**Test.** `OtherFormatTest.aFlowThatNfdumpPrintsAsJsonAndAsCsvCountsOnce`, which is expected to fail.
