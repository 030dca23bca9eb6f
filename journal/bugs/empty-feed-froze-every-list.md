# A feed without entries froze all of a site's blocklists

**Fixed.** Wrong answer. An independent model tester of the fixes found it, at f2ab132cd.

**How it showed.** After the upgrade, changes to a local file were not loaded.

**Cause.** [Refusing empty replies](empty-reply-emptied-the-blocklist.md) left that feed without a copy, since copies had also [got new names](feeds-key-became-a-reason.md). The loader needs every file.

**Fix.** A reply without entries is refused only if the copy has some. The earlier copy is renamed.

**Test.** `BlocklistsTest.aFeedThatNeverHadEntriesMayHaveNone` and `theLastReleasesCopyStaysInForce`.

**Cost.** None.
