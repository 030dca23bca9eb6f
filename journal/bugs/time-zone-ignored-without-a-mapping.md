# An import of CSV ignored its time zone unless it had a mapping

**Fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** A file in the common schema had Tokyo's local times, and was stored nine hours late in spite of `--time-zone Asia/Tokyo`.

**Cause.** Without `--map`, CSV and Parquet were read by the store's own parser, which takes such times as UTC.

**Fix.** That parser is given the import's way of reading a time. A bare date now also begins at midnight in that zone, with or without a mapping.

**Test.** `ColumnMappingTest.theTimeZoneAppliesWithoutAMapping`, which fails without the fix. `theTimeZoneAppliesToParquetWithoutAMapping` checks Parquet.

**Cost.** Rows that were stored with the wrong time stay so.

**Attempt to break it**, by an independent tester, on dbdd33bf. Ten forms of time, with a bare date and both changes of the clocks, were imported as CSV with
and without a zone, on a machine in another zone. All that were accepted were right. Parquet was not tried with a zone.
