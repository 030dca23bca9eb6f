# A second device's equal lines were skipped in silence

**Fixed.** Lost data. An independent model reviewer of the known limits found it by reading, at 6c7137c4.

**How it showed.** Two unnamed devices' files agree through a whole batch of 6 MB, and part later. The second import called that batch already stored.

**Cause.** Each batch was judged alone, and nobody looked back once the files parted.

**Fix.** The site says whether the log that a batch copies goes on. If the next batch is no copy, the import exits with 1, counts the rows that it left out, and names `--device`.
The file is still there, so nothing is lost. The rows are not held, since an edited copy of a large log would fill the held area.

**Test.** `OverlappingImportsTest.aFileThatPartsFromAStoredOneAfterAWholeBatchIsNoSureCopy`.

**Cost.** An edited copy gets that message too. Wholly equal files still count as one import that was run twice.
