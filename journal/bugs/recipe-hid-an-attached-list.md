# A recipe hid an attached list

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** The recipe for indicators searched its three examples, under the chip of a list of two rows.

**Cause.** Its `WITH` gave way only to a list that had been attached first.

**Fix.** It also gives way to a later one. The console asks no question whose `WITH` hides an attached list.

**Test.** `WholeQuestionsIT.examplesNeverHideAnAttachedList`.

**Cost.** None.
