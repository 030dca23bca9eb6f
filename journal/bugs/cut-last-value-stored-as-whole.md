# A cut last value is stored as whole

**Partly fixed.** Wrong answer. An independent model reviewer of the known limits showed it, at 6c7137c4.

**How it showed.** A FortiGate's session that a relay had cut to `sentbyte=12` was stored without a remark. A CSV file's last `123` of `123456` was stored with one.

**Cause.** Both are, byte for byte, sound records.

**Fix.** A session that ends in a count of bytes is held until a longer message of its device shows that it was not cut.

**What is open.** A table's last number without a newline is stored with a remark, and is replaced when the whole file is imported. A blocklist's last address is believed if that file has never ended in a newline.
Holding both was tried. It kept the last row of whole tables out of answers, and the last entry of a typed list, in `ImporterTest`. Those are far commoner than cut ones, so it was not kept.
Holding only while the file is under a minute old would do the same to every script that writes a table and imports it.

**Test.** `LineParsersTest.butOneThatEndsInACountOfBytesIsHeld`. `ImporterTest.aTablesLastNumberThatMayBeCutIsNotStored` is expected to fail. Its file is, byte for byte, the whole table of `aTableThatMayBeCutInsideItsLastNumberIsReported`, which RFC 4180 allows.

**Cost.** A device whose messages really end in a count of bytes has its first ones held until their lengths differ.
