# A gap lay beside the flows that were lost

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** The kernel dropped five sixths of a FortiGate's connections of three minutes. A question about the minutes in which they
began had no gap.

**Cause.** The gap was dated by arrival, and a flow is dated by its start.

**Fix.** Each gap that is dated by sending or arrival begins an hour earlier, or by as much as records have come late, up to a day. The
learned lag alone is zero after a start.

**Test.** `LossesTest.droppedDatagramsMayHaveHadFlowsThatBeganLongBefore`.

**Cost.** More answers warn.
