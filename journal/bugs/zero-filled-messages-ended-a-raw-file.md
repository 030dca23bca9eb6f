# A raw NetFlow file ended at its first message that was filled with zeros

**Fixed.** Lost data, which was reported. An independent model tester, who worked from public reports and specifications, found it at 6c7137c4.

**How it showed.** A file of Cisco ACI's messages was malformed from the first one on. By UDP they were read.

**Cause.** A message of version 9 has no length, and zeros were allowed only at the end of the input.

**Fix.** Four or more zeros where a set should begin are passed over, if a message follows them.

**Test.** `ElementsTest.messagesThatAreFilledWithZerosAreReadBackToBack`. The ACI's own capture was not at hand.

**Cost.** None.
