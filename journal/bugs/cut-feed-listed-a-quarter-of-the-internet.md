# A cut feed listed a quarter of the Internet

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** A file was served while it was written, with a true length, and ended in `203.0.113.0/2`. The list fell from 50 entries to 2, and twenty innocent flows matched.

**Cause.** A lost last newline was doubted only if the reply announced no end.

**Fix.** [One judge](../judging-a-feed.md) refuses a reply that loses its newline and has not grown, and takes a second look at one that halves. In a first version or an attached file, a last network is left out, with a note, if its length could take another digit and it has host bits.

**Test.** `NamedListsTest.aBadDownloadKeepsTheLastGoodListAndSaysSo`, `aFeedThatHasShrunkComesIntoForceOnceItHasStoppedGrowing` and `IndicatorFileTest.noAddressIsLostWithoutANote`.

**Cost.** A feed that truly halves comes into force one try later.

**Attempt to break it.** A model tester shrank good lists as Notepad and spreadsheets save them, and found [a needless refusal](last-row-passed-for-a-closing-line.md). A hand-edited file that loses an entry and its last newline is refused, with that cause.
