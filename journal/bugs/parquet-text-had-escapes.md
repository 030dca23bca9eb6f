# Parquet's unmarked text was stored with escapes

**Fixed.** Wrong answer. A model tester found it, at the start of 0.5.0.

**How it showed.** The rule `Zürich DMZ` was stored as `Z\xC3\xBCrich DMZ`.

**Cause.** Without the annotation for strings, DuckDB prints a column as bytes.

**Fix.** Each such value is decoded if it is UTF-8. `binary_as_string` was not used, since one truly binary column would then refuse the file.

**Test.** `ColumnMappingTest.parquetsTextNeedNotBeMarkedAsSuch`.

**Cost.** None.
