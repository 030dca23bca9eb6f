# A flood has questions started that are then lost, and keeps the others near their deadline

**Open.** Owed answer. It came with [the line](../one-line.md#what-it-costs). A model reviewer found that its tests had been eased to fit. No row is wrong.

**How it shows.** In `LineTest`'s model, a pact is asked three times what it can answer. It keeps its rate, but works on questions that get no answer.

| answers a second | started and lost in a minute | with the window | the longest wait, once settled | with the window |
| --- | --- | --- | --- | --- |
| 5 | 175 | up to 80 | 15.5 s | under 12 s |
| 10 | 92 | 0 | 15.4 s | under 15 s |
| 15 | 3 to 12 | 0 | 16.0 to 16.8 s | under 12 s |

**Cause.** Until five questions have been late, all of the first 256 start. After that a question starts if it fits into five sixths of its time, so the queue settles just short of the moment when late sites are left out.
That 256 may wait is promised. That so many are started is not.

It can also cost a site. With three sites that serve two questions a second, waits settle at 16.2 to 16.8 s. On one seed of eight, one of those sites was then `late` for 3 of 104 answers. That is the seed of `SlowestSiteTest.aSlowPactSoonGivesItsFullRateWithFullCoverage`.

**What was tried.** Letting one question fewer collect, in the second clause of `Line.fits`, passed that test and `LineTest`, whose expected failures stayed. No other seed or simulation was run with it.

**Test.** `LineTest.aFloodLosesHardlyAnyQuestionThatItHasStarted` and `aFloodIsSoonKeptFarFromItsDeadline` have the window's bounds, and are expected to fail. `aFloodSoonCostsOnlyItsExcessAndThePactStaysBusy` holds the line to today's figures.
