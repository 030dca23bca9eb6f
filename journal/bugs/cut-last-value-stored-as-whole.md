# A cut last value is stored as whole

**Fixed.** Wrong answer. An independent model reviewer of the known limits showed it, at 6c7137c4.

**How it showed.** A FortiGate's session that a relay had cut to `sentbyte=12` was stored without a remark. A CSV file's last `123` of `123456` was stored with one.

**Cause.** Both are, byte for byte, sound records.

**Fix.** A session that ends in any counter but its last is held until a longer message of its device shows that it was not cut.
If it has no received counts, `sentpkt` is its last. Holding those too kept a whole log's sessions out of answers, as an independent reviewer's script showed.

**The rest.** A table's last value without a newline, and the last address of a blocklist that has never ended in one, are stored with the doubt [`possibly_cut`](../doubts-about-files.md) until the file is whole.
Holding both was tried. It kept the last row of whole tables out of answers, and the last entry of a typed list, in `ImporterTest`. Those are far commoner than cut ones, so it was not kept.
Leaving the row out only while the file is under a minute old was then built too. The cut number stayed out, but so did the last row of a whole table in six cases of `ImporterTest`.
They write a table and import it at once, as a script does. And a cut download that is imported a minute later would still be believed.

**Test.** `LineParsersTest.butItIsHeldUntilALongerOneComes`. `ImporterTest.aTablesLastValueIsInDoubtUntilItsLineIsWhole` and `IncompleteListsTest`. The cut file is, byte for byte, the whole table of `aTableThatMayBeCutInsideItsLastNumberIsReported`, which RFC 4180 allows.

**Cost.** A device whose messages really end in such a counter has its first ones held until their lengths differ.
