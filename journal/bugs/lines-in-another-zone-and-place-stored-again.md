# Lines that came again in another zone, and in another place, were stored twice

**Fixed.** Wrong answer.

**How it showed.** A file was stored. Part of it then came again under another time zone or mapping, in one of two ways:

- A piece without the file's first 100 records was imported over 6 MB into a joined file.
- A followed file had the lines under other line numbers, as when it had been imported joined to its rotations.

**Cause.** [Hashes](../record-hashes.md) have no index, so most searches go by a record's time or its number. Here both differed.

**Fix.** The store remembers the zones and the time fields with which each kind of log has been read. Every batch is also sought at the times that
those zones would have given it. If tables have been read with other time fields, a table's batch is sought among all imported hashes.
[The options](../record-hashes.md#other-zones-and-mappings) are compared with the design. What is found is judged as in one zone, so a piece that
other lines lead up to is held. The import says that the site has it with other values.

[Another year](lines-in-another-year-stored-again.md) had the same effect.

**Test.** In `CorrectedImportsTest`, `theEndOfAStoredFileIsKnownInAnotherZoneFarIntoAJoinedOne`, `aFewStoredLinesAreKnownInAnotherZoneAmidALaterBatch` and
`theEndOfAStoredTableIsKnownUnderAnotherMappingFarIntoAJoinedOne`; and `ChangedFilesTest.theEndOfAnImportedFileIsFollowedInAnotherZone`.
