# An unreadable file among others left no gap

**Fixed.** Lost data. A model tester found it, at the start of 0.5.0.

**How it showed.** One of three days' CSV files had been through a spreadsheet, which rewrote all its dates. The import exited with 0, and that day had no gap.

**Cause.** A file's gaps were sent only if that file gave a row.

**Fix.** They wait until any file of the command has. Tables too now say that no line gave a row.

**Test.** `LossesTest.aFileThatGivesNoRowIsAGapOnlyAmongOthersThatDo`.

**Cost.** Nothing dates such a file's rows, so its gap spans all time up to its last change, until the import is undone.
