# A feed's first page passed for the whole list

**Fixed.** False all-clear. A model tester found it, at 4152a8b68.

**How it showed.** A TAXII collection of 120 indicators gave a list of 50, with no note.

**Cause.** Nothing read `"more": true`.

**Fix.** Such a file is refused, with that cause. So is a reply whose header `Link` names a next page. Following pages would be a new feature.

**Test.** `NamedListsTest.aBadDownloadKeepsTheLastGoodListAndSaysSo` and `BlocklistsTest.aFirstPageIsNoList`.

**Cost.** None.
