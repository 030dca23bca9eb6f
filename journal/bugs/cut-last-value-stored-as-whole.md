# A cut last value is stored as whole

**Partly fixed.** Wrong answer. An independent model reviewer of the known limits showed it, at 6c7137c4.

**How it showed.** A FortiGate's session that a relay had cut to `sentbyte=12` was stored without a remark. A CSV file's last `123` of `123456` was stored with one.

**Cause.** Both are, byte for byte, sound records.

**Fix.** A session that ends in any counter but its last is held until a longer message of its device shows that it was not cut.
If it has no received counts, `sentpkt` is its last. Holding those too kept a whole log's sessions out of answers, as an independent reviewer's script showed.

**What is open.** A table's last number without a newline is stored with a remark, and is replaced when the whole file is imported. A blocklist's last address is believed if that file has never ended in a newline.
Holding both was tried. It kept the last row of whole tables out of answers, and the last entry of a typed list, in `ImporterTest`. Those are far commoner than cut ones, so it was not kept.
Leaving the row out only while the file is under a minute old was then built too. The cut number stayed out, but so did the last row of a whole table in six cases of `ImporterTest`.
They write a table and import it at once, as a script does. And a cut download that is imported a minute later would still be believed.

**Test.** `LineParsersTest.butItIsHeldUntilALongerOneComes`. `ImporterTest.aTablesLastNumberThatMayBeCutIsNotStored` is expected to fail. Its file is, byte for byte, the whole table of `aTableThatMayBeCutInsideItsLastNumberIsReported`, which RFC 4180 allows.

**Cost.** A device whose messages really end in such a counter has its first ones held until their lengths differ.
