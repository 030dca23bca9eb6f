# A remark with a comma passed for a feed's header

**Fixed.** False all-clear, and a needless refusal. A model tester found it, in the fix for [moved columns](new-column-silenced-a-watch.md).

**How it showed.** Under `# 50 entries, 3 new`, each later version of a feed of two columns was refused as having moved them. Under a copyright line with two commas, two of three columns were swapped unseen.

**Cause.** Any comment with as many fields as the rows was their header. It alone then decided, and the values were not compared.

**Fix.** A comment is a header only if its field above the addresses names such, as `dst_ip` does. This replaces the test for digits and colons.

**Test.** `NamedListsTest.aRemarkWithACommaIsNoHeader` and `versionsUnlikeTheLast`.

**Cost.** Under a commented header with another name for its addresses, only the values show a move.
