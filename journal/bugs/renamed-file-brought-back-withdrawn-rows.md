# Withdrawn rows came back when their file got another name

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** A batch of 50 lines was withdrawn. Once the file was renamed or compressed within its pattern, all 50 were stored again.

**Cause.** The new name was read from its start, and the withdrawal had deleted the lines' hashes.

**Fix.** Followers skip the lines that `WithdrawnLines` knows. Imports do not.

**Test.** `RemovalHistoriesTest.removedLinesStayOutAndOthersStayIn`.

**Cost.** See [standing removals](../standing-removals.md).
