# The command line mishandled a local answer's later pages

**Fixed.** Wrong answer. An independent model tester of the clients found it.

**How it showed.** `\save x.json` wrote 100,000 of 150,000 rows, and said "Saved". With `--context`, a page of CSV without addresses had fewer columns.

**Cause.** Both took one page for the whole answer.

**Fix.** `\save` writes a line for each page, as `muster query` does. Context goes by the columns' types.

**Test.** `ShellIT.everyPageOfALocalAnswerIsSaved` and `ListsIT.aPageWithoutAddressesHasTheColumnsOfContextToo`.

**Cost.** None.

**Attempt to break it**, by an independent model tester of the fixes. 150,000 rows were saved.
