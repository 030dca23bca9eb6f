# A webhook's `Retry-After` was ignored

**Fixed.** A fault with an ordinary receiver.

**Found by** a model tester, on real processes.

**How it showed.** A receiver that limits its rate was called again after a second.

**Cause.** Only the status was read.

**Fix.** The next call waits that long, up to an hour.

**Test.** `StandingQuestionTest.theWebhookIsLeftAloneForAsLongAsItAsks`.
