# Named lists misread feeds that blocklists read

**Fixed.** Wrong answer and refusal. A model tester found it, at 4152a8b68.

**How it showed.** DShield's networks became single addresses. A gzip file and Spamhaus's DROP as JSON were refused with a wrong cause, as was a feed with bars between its columns.

**Cause.** The reader of named and attached lists knew none of these forms.

**Fix.** It reads them. Named lists are unpacked by the code that unpacks logs. An attached file that is compressed is refused with that cause.

**Test.** `IndicatorFileTest.readsTheNetworksOfDShieldAndOfDrop`, `readsAnIndicatorAsItIsPublished` and `NamedListsTest.aCompressedFeedIsRead`.

**Cost.** A named list is copied once more before it is read.
