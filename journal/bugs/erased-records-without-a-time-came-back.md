# Erased records that state no time came back

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** A raw sFlow file was imported, an address erased, and the import undone. Once the file had another date, importing it stored the erased samples.
An erased line without a time that was shipped again was held as `repeated_records`, which the operator may well store.

**Cause.** Every hash of an erased row had its time, and these records are dated anew at each reading.

**Fix.** An erasure also hashes the addresses and ports alone. An imported record that has its file's date, or a shipped repeat without a time, is held as `possibly_erased` if it has those.

**Test.** `CorrectedImportsTest.erasedSamplesStayOutThoughTheirFileHasAnotherDate` and `anErasedLineWithoutATimeIsNoMereRepeatIfItIsShippedAgain`.

**Cost.** Up to eight more bytes for each erased row, and one or two statements for each batch. A later file's undated records with the same addresses and ports are held too.

**An independent model tester broke the first fix**, which held a shipped line only if it was known to be a repeat. A restore or a new wrapper hid that. Now any undated line with an erased record's addresses and ports is held, a new one too.
