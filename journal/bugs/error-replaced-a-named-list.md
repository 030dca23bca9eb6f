# A server's error replaced a named list

**Fixed.** False all-clear. A model tester found it, at 4152a8b68.

**How it showed.** After `Rate limit exceeded for 203.0.113.5` with status 200, none of 50 entries was left, and a watch showed "0 rows".

**Cause.** Only the first line was judged, by a pattern for blocklists, whose address comes first. The reader of named lists takes one from anywhere.

**Fix.** [One judge](../judging-a-feed.md) sees every line, counts addresses that follow words, and compares the text with the last version.

**Test.** `NamedListsTest.aBadDownloadKeepsTheLastGoodListAndSaysSo`, `versionsUnlikeTheLast` and `anErrorIsNoFirstVersion`.

**Cost.** A first version of a few sentences is refused.

**Attempt to break it.** A model tester served long errors as HTML, JSON, YAML, a trace and a log. The YAML replaced the list, since `error: forbidden` did not count as words. Now it does (`NamedListsTest.versionsUnlikeTheLast`). Thirty lines of an address and `connection refused` still replace 50 addresses, as a list that gains reasons would. Five lines of an address and `scanner`, replaced by two others, are refused with the advice to use `#`.
