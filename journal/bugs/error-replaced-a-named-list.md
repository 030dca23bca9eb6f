# A server's error replaced a named list

**Fixed.** False all-clear. A model tester found it, at 4152a8b68.

**How it showed.** After `Rate limit exceeded for 203.0.113.5` with status 200, none of 50 entries was left, and a watch showed "0 rows".

**Cause.** Only the first line was judged, by a pattern for blocklists, whose address comes first. The reader of named lists takes one from anywhere.

**Fix.** [One judge](../judging-a-feed.md) sees every line, counts addresses that follow words, and compares the text with the last version.

**Test.** `NamedListsTest.aBadDownloadKeepsTheLastGoodListAndSaysSo`, `versionsUnlikeTheLast` and `anErrorIsNoFirstVersion`.

**Cost.** A first version of a few sentences is refused.
