# Free text lifted the limit on addresses

**Fixed.** Security. An independent model tester of the fixes found it. It came with 498db3413, and no release has it.

**How it showed.** Under the default policy, `SELECT network, site, reason FROM blocklist` gave 90,000 addresses in four pages, for 5,315
disclosed rows. With `rule` beside them, 40,000 pairs with exact times cost 5,876. Without the text, both were declined.

**Cause.** One column of any length made `Disclosure.sizeOf` charge a whole batch by its packed bytes. Neighbouring addresses pack into a few bits each.

**Fix.** A batch costs at least what its other columns weigh. If the plan writes addresses as text, each text counts as at least one address.
Adding the bytes to that weight would charge ordinary rows twice for their addresses, so the larger of the two is taken.

**Test.** `DisclosureTest.addressesBesideFreeTextAreChargedHoweverWellTheyPack`.

**What it cost.** Nothing for rows that pack as ordinary logs do.
