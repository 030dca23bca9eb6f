# A blocklist outlived its last source

**Fixed.** Wrong answer. Two independent model testers noted it as a lead, at 6c7137c4.

**How it showed.** The only blocklist source was removed. Its entries stayed in force, also after a restart.

**Cause.** Without a file there was no loader, so nothing stored the empty union.

**Fix.** The loader stores it, at a reload or a start, if the list in force is its own. One that was imported or posted since stays.

**Test.** `BlocklistsTest.theListGoesWithItsLastFileAndComesBackWithIt` and `butOneThatWasPostedSinceStays`.

**Cost.** A list whose source was removed under 0.2.0 goes at the first start after the upgrade.
