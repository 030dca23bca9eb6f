# An erasure left held records that spelt its IPv6 address otherwise

**Fixed.** Leak. An independent model tester of the fixes suspected it from the code.

**How it showed.** A held line that named the address only before a translation, with leading zeros as Linux writes them, stayed on the disk.

**Cause.** The search knew only the shortest spelling.

**Fix.** It knows them all. The mapped form of an IPv4 address is another address in stored rows, as in every question, and the manual now says to erase both.

**Test.** `RemarksTest.anErasureFindsItsAddressInHeldTextInAnySpelling`.

**Cost.** A pattern of up to 38 alternatives, once for each erasure.
