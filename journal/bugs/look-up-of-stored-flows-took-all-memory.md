# A look-up of stored flows took all the memory

**Fixed.** A crash, which no release had. It came with [rows for open connections](open-connection-is-in-no-answer.md) and [the search for other formats](another-format-counts-twice.md).

**How it showed.** `ImporterTest` grew to 118 GB, and the kernel killed it. After the first fix, a model tester ended a peer of 1g by importing 2,000 flows, of which one had the addresses and ports of a stored flood of 1.5 million.

**Cause.** `StoredFlows` joined each sought flow with every stored row of the same ends, and DuckDB's result lies outside its limit on memory.

**Fix.** Each pair of ends is sought once, and at most 200,000 rows are read.

**Test.** `ImporterTest` shows the first form, though only by taking the machine's memory. The bound has no test in the suite. With it, the tester's import took 3.1 s and the peer lived.

**Cost.** Within such a flood a repeat in another format can be missed, and count twice.
