# Two NetFlow sources on one port overwrote each other's saved state

**Fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** A site listened on port 2055 of two addresses. After an orderly restart, a flow of 3 MB was stored as 5 MB.

**Cause.** The file of templates, sampling rates and running totals is named after the port, and each source wrote its own over the other's.

**Fix.** Such sources share one `NetflowCollector`, which saves the totals when the last of them has stopped. The file keeps its name, so it
is still found after an upgrade or a change of address.

**Test.** `SourcesTest.twoCollectorsOnOnePortKeepTheirRunningTotalsAcrossARestart`, which fails without the fix.

**Cost.** Reasoned: the sources of one port take turns to decode. Data that waited for a template in vain may be counted at the other source.

**Attempt to break it**, by an independent tester, on dbdd33bf. Three sources on one port, one of them IPv6, each got running totals of 100 flows across two
orderly restarts. Every sum was exact, and nothing was reported.
