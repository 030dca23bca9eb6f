# An own address before a word got another host's pseudonym, or none

**Fixed.** Security. An independent model tester of the fixes found it.

**How it showed.** `2001:db8:77::5:deny` became the pseudonym of `::5:de`, then `ny`. With a /112 it stayed unmasked. So did `5.0.77.10.in-addr[.]arpa` and, since [an earlier fix](own-addresses-in-other-spellings-stayed-unmasked.md), `10.77.0.5.in-addr.arpa`.

**Cause.** `AddressesInText` tried one reading: the longest, or the reversed one.

**Fix.** It tries the readings until one is an own address, first those that split no word. The reverse zones' dots have every spelling.

**Test.** `PseudonymsTest.addressesInTextAreMasked`, `PseudonymsTest.aHostIsMaskedThoughALongerReadingIsNotOwn`.

**What it cost.** A foreign address in text is masked if it can also be read as an own one. A word of up to four hexadecimal letters, as in `::5:add`, is read as part of the address if that is an own one too.
