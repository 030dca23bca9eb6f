# The excess of a first burst is turned away late

**Fixed.** The promise was changed. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it showed.** An overloaded pact was to say 429 promptly. The excess of a burst heard after 7 s or more, or was refused at its deadline.

**Cause.** Up to 256 questions are [admitted on trust](../admission-credit.md), since a cold pact cannot be told from a slow one. A peer could remember the rate of the last surge, but one pact's rate grew from 2 to 14 answers a second as it warmed up.

**Now.** Prompt 429s bred retries, so up to 256 questions [wait their turn](../one-line.md), and only beyond that is a 429 prompt. The excess is no longer refused.

**Tests.** `SlowestSiteTest.analystsWhomThePactCannotCarryGetA429AndNoRefusal`, and `LineTest`.
