# A JSON body that could not be decoded got a 500 or a 507

**Fixed.** Broken promise. An independent model tester found it.

**How it showed.** A body that began like UTF-32 and was malformed got a 500 from five calls, with a stack trace in the log. Three more gave 507, which blames the disk.

**Cause.** Jackson guesses the encoding, and throws a `CharConversionException` for bytes that do not fit. That is an `IOException`, and none of Jackson's own, which each call caught by itself.

**Fix.** The calls read their JSON through `Exchange.readJson`, which makes a 400 of both. The test tries each call that the API's description says takes JSON.

**Test.** `HttpApiIT.aBodyThatCannotBeDecodedIsTheClientsMistake`.

**Cost.** None.

**Independent attempt.** A model tester sent 22 bodies to 16 calls, and got no 5xx.
