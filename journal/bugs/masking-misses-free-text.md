# Masking misses some spellings of an own host

**Open.** A leak. A model found it by reading the code and the manual.

**How it shows.** A text in `rule` or `reason` has an own IPv4 address inside a 6to4 or NAT64 address. It is shown as it is. So are host names, and addresses that are written as one number.

**Cause.** `Pseudonyms.show` knows only some spellings, and no list of them can be whole.

**Likeliest fix.** Mask these two forms, and make free text `"never"` by default.

**Test.** `EmbeddedAddressesTest.anOwnHostInsideA6to4OrNat64AddressIsMaskedInText`, which is expected to fail.
