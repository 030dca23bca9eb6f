# A Latin-1 letter in an unread field dropped an imported record

**Fixed.** Lost data. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** Five of ten records were stored. 3acf31bf stored all.

**Cause.** Such a byte was marked with a zero, which JSON forbids.

**Fix.** Only a mapped value must be UTF-8, and the message says so.

**Test.** `LookAlikesTest`.

**Cost.** Nothing.
