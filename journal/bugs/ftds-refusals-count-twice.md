# An FTD's refusal counts twice in two imports

**Open.** Wrong count, with no doubt. A model found it while it fixed [the same for connections](ftds-two-imports-count-twice.md).

**How it shows.** One file has a refusal's message 106023, and another its event 430002. Two imports give two rows of `firewall`.

**Cause.** Only a source's or an import's own parser remembers which kind has reported a refusal. Unlike a flow, a stored refusal does not show its kind, and an equal one of the same kind is a retried packet.

**Likeliest fix.** Have the parser say which kind a row is, and store the two kinds in separate batches.

**Test.** `OtherFormatTest.anFtdsRefusalInTwoImportsCountsOnce`, which is expected to fail.
