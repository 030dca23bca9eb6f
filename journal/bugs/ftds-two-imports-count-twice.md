# An FTD's connection counts twice in two imports

**Open.** Wrong count, with no doubt. A model tester found it, in [the reading of an FTD's events](ftd-events-are-skipped.md).

**How it showed.** An FTD's teardowns were in one file, and its events for the same connections in another. Their import gave twice the bytes.

**Cause.** What has been reported is remembered by the source or the import, and not by the store.

**Fix.** The files of one import now share that memory. Two imports or two sources do not, nor do files of over 65,536 reports each. That takes [knowing a record by its values](another-format-counts-twice.md).

**Test.** `CiscoReportsTest.theFilesOfOneImportCountAConnectionOnce`. `soDoThoseOfTwoImports` is expected to fail.
