# `verify --config` accused an honest aggregator

**Fixed.** Wrong answer. A model tester found it.

**How it showed.** If one site of a seal had an hour without records, `muster verify ID --config` at its aggregator said that the audit log "lacks the signatures behind its seal", in 9 of 9 answers.

**Cause.** `Verifier` compared the receipts' whole messages with the answer's lines. A receipt had fields that the text lacked.

**Fix.** Nothing is compared. Each site's signature is checked against its line as the answer has it, which also holds for the answers of earlier releases.

**Test.** `SignedAnswersIT.anAggregatorShowsTheSignaturesOfSitesWithSilentHours`. The tester's script passes.

**Cost.** None.
