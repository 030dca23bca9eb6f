# A line end after a counted frame ended the connection

**Fixed.** Lost data. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** One of 100 messages was stored.

**Cause.** Each frame had to begin with a digit.

**Fix.** Line ends between frames are passed over, and a message without a count is read as a line.

**Test.** `SourcesTest.countedFramesMayHaveLineEndsAndPlainLinesBetweenThem`.

**Cost.** Nothing.
