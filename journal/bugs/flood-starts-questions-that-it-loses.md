# A flood keeps the questions that it lets in near their deadline

**Open.** Owed answer. It came with [the line](../one-line.md#what-it-costs). A model reviewer found that its tests had been eased to fit. No row is wrong.

**How it shows.** In `LineTest`'s model, a pact is asked three times what it can answer. It keeps its rate, but its answers take about 15 s, where an earlier design's took under 12.

**Cause.** The oldest question goes first, so each waits for two fifths of its time before it starts.

**What is fixed.** The pact also started questions and then lost them: 175 in a minute at 5 answers a second, 92 at 10, and 3 to 12 at 15. With [the window](../a-window-at-the-sites.md) that is at most 80 at 5 a second, and none at the others.

**Test.** `LineTest.aFloodIsSoonKeptFarFromItsDeadline` is expected to fail. `aFloodLosesHardlyAnyQuestionThatItHasStarted` passes.
