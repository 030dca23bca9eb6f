# A number in place of a Palo Alto's time was stored in 1970

**Fixed.** Wrong answer. An independent model tester, who worked from public reports, noted it as a lead at 6c7137c4.

**How it showed.** A session whose start was `90` was stored at 00:01:30 on 1 January 1970. So was a denial with that as its time.

**Cause.** Both fields went through the reader for tables, which also takes counts since 1970.

**Fix.** They must be dates. Such a line is malformed, and leaves a gap.

**Test.** Two lines of `LineParsersTest.parses`.

**Cost.** None.

**Attempt to break it**, by an independent model tester of the fixes. It held.
