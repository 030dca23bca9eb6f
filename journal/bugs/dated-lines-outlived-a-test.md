# A test's lines grew a week old

**Fixed.** A wrong test. A model found it when the test began to fail on unchanged code.

**How it showed.** `PatternFollowerTest.aWriterThatKeepsADeletedFileOverARestartIsAGapThoughTheNameHasNoFile` failed from 10 January 2027 on.

**Cause.** Its lines are dated 3 January, and its clock was the system's. The gap that it expects is rightly ended a week after the last line.

**Fix.** That test has a fixed clock. Its demands are unchanged.

**Cost.** None.
