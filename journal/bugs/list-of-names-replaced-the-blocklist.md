# A list of names replaced the blocklist

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** 500 host names and two addresses replaced 100 entries, with only a `malformed` gap.

**Cause.** A file was refused only if it had words with blanks between them. A feed's reply had another rule, which compared it with the last.

**Fix.** [One judge](../judging-a-feed.md) compares the share of sound entries with the last version's, for files, imports and feeds.

**Test.** `BlocklistsTest.aVersionUnlikeTheLastReplacesNoListHoweverItComes`.

**Cost.** A few bytes in the list's bookmark for each file.
