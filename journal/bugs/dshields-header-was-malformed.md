# DShield's header made its source fail

**Fixed.** A false alarm. An independent model tester, who worked from public reports, noted it as a lead at 6c7137c4.

**How it showed.** The source was `source_failing`, though all its entries were loaded.

**Cause.** `Start End Netblock` was not known as a header.

**Fix.** It is skipped.

**Test.** A line of `LineParsersTest.parses`.

**Cost.** None.

**Attempt to break it**, by an independent model tester of the fixes. It held.
