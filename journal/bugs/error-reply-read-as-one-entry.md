# A feed's error that begins with an address replaces its list

**Open.** Wrong answer. An independent model tester of the fixes found it, at f2ab132cd.

**How it showed.** A 200 that said "198.51.100.8 has exceeded its download limit" replaced 200 entries by that address.

**Cause.** The sentence is a well-formed entry with a reason.

**Fix.** None has been tried. A list that has lost nearly all its entries could wait for the operator.

**Test.** `BlocklistsTest.norDoesAnErrorThatBeginsWithAnAddress`, which is expected to fail.

**Cost.** None.
