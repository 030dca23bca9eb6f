# A drop that was part of correcting a map barred good lines

**Fixed.** Lost data, in no release. An independent model tester of the fixes to removals found it.

**How it showed.** A misspelt map was corrected, the held lines were dropped, and the file was imported. After a restore, the follower silently left out the 50 of 100 lines that lacked the field.

**Cause.** A drop barred its lines in the same values, and a line without the field has the same values under both maps.

**Fix.** A line that was dropped as `unmatched_mapping` is held as `repeated_records` if a follower reads it again in the same values. The peer cannot tell a repair from a removal.

**Test.** `RemovalHistoriesTest.droppedLinesStayOutWhenTheirFileIsReadAgain`, which had demanded that such a line is not even held.

**Cost.** The operator decides about those lines again after a restore.
