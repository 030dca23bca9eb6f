# A last row passed for a closing line

**Fixed.** Needless refusal. A model tester found it, in [the judge of feeds](../judging-a-feed.md).

**How it showed.** A list ended in a spreadsheet's empty rows, a host's name or a field of two lines. When it shrank from 20 entries to 8 and ended otherwise, it was refused at every try as breaking off.

**Cause.** Anything after the last entry was a closing line.

**Fix.** Only a comment, markup or words are.

**Test.** `NamedListsTest.aRowThatIsLastByChanceIsNoClosingLine`.

**Cost.** A closing sentence with a comma or an inner point, and no comment's sign, is not known as one.
