# Own addresses stayed unmasked in some spellings

**Fixed.** Security. An independent model tester of the guards found it, at 6c7137c4.

**How it showed.** `rule` showed `10[.]77[.]0[.]5`, `5.0.77.10.in-addr.arpa`, `2001_db8_77__5` and `2001:db8:77::abcdDROP` as they were logged.

**Cause.** `AddressesInText` knew none of these spellings.

**Fix.** It reads bracketed and escaped dots, names in both reverse zones, IPv6 with underscores or hyphens, and IPv6 that runs into a word.
No reader can know every spelling. So security.md lists those that are masked, and advises the rule `"never"` for other texts.

**Test.** `PseudonymsTest.addressesInTextAreMasked`.

**What it cost.** One more search of each distinct text.
