# A feed's new column silenced a watch

**Fixed.** False all-clear. A model tester found it, at 4152a8b68.

**How it showed.** A feed whose header is a comment gained a column in the middle. `column4 = 'online'` then read another column, and one of two alarms was raised.

**Cause.** A refresh had only to keep the old names, which names by place always do.

**Fix.** `SettledColumns` wants the old commented header to begin the new one. Without one, a column has moved if its values have left it, and another column has them or the rows are wider.
Naming the columns after the comment was rejected, since saved questions say `column4`.

**Test.** `NamedListsTest.versionsUnlikeTheLast`, and `columnsKeepTheirTypesAndMayGainOthers` for the other side.

**Cost.** Such a list is stale until it is added again. Without any header, two columns with the same values can swap unseen.

**Attempt to break it.** A model tester swapped texts and numbers without a header, which was seen, and [broke it with remarks](remark-passed-for-a-header.md). A feed without a header, all of whose rows go from the dates 8th and 9th to 9th and 10th, looks moved and is refused.
