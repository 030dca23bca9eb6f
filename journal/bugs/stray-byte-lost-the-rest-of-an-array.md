# One stray byte lost the rest of a shipper's array

**Fixed.** Lost data. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** A Latin-1 letter in the third of 1,000 records left two rows.

**Cause.** The parser that split the array also checked each record.

**Fix.** The body is decoded first, and split leniently.

**Test.** `ShipmentTest.aFaultInAnArrayCostsAtMostItsRecord`.

**Cost.** The body is in memory as text too. Broken brackets or quotes still end an array.
