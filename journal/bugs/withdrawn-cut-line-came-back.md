# A withdrawn last line came back when it grew

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** A followed file rested in the middle of a line, whose batch was then withdrawn. Once the writer completed the line, its row was back.

**Cause.** The bar had the hash of the cut text.

**Fix.** The bar also notes the cut line's place, and a line there is looked up by each of its beginnings. Another source's line that begins so is held.

**Test.** `RemovalHistoriesTest.aWithdrawnCutLineStaysOutWhenItGrows`.

**Cost.** One more hash to look up for each followed line, once the site has bars.
