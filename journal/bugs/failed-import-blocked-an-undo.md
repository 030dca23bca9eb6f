# A failed import blocked undoing the earlier one

**Fixed.** Owed answer. An independent model tester of the core found it, at 045c16adf.

**How it showed.** A file was imported again in another zone, which failed as it should. Undoing the first import then got a 409.

**Cause.** The failed import was recorded as relying on those records.

**Fix.** An import relies on no batch whose values differ from its own.

**Test.** `RemovalHistoriesTest.aFailedImportReliesOnNoBatch`.

**Cost.** None.
