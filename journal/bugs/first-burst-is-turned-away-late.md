# The excess of a first burst is turned away late

**Fixed.** The promise changed, and so did the mechanism: see the end. It was a broken promise. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it showed.** An overloaded pact should say 429 promptly. The excess of a burst hears after 7 s or more, or is refused at its deadline.

**Cause.** Up to 256 questions were [admitted on trust](../admission-credit.md), since a cold pact cannot be told from a slow one.

**The fix.** No peer can tell a cold pact from a slow one at once, so nothing is admitted on trust any more, and nothing is promised at once below 256 open questions. Questions [wait in a line](../a-window-for-each-line.md), and start as the pact shows that it can finish them. The excess still hears after 4 to 16 s, but it has then cost the sites nothing, and the analyst has seen its place in the line.

**Test.** `SlowestSiteTest.analystsWhomThePactCannotCarryWaitTheirTurnAndCostTheSitesNothingIfItDoesNotCome`, `ExcessiveBurstTest` and `KeeperTest`.

**What is left.** [A few questions start too late](../../docs/overload.md#limits).
