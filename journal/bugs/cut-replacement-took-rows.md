# A replacement that was cut short was carried out

**Fixed.** Lost data. A model developer suspected it from the code.

**How it showed.** A request whose last part was shorter than its stated length withdrew the batches that it named so far. `muster import --replace` sends that only if its temporary file is cut.

**Cause.** A part was parsed up to the end of the request, and any whole number of its fields is a valid part.

**Fix.** A part must have its length, and a request its closing part.

**Test.** `CorrectedImportsTest.aReplacementThatIsCutShortTakesNoRows`.

**Cost.** None.
