# `muster verify` passed terms that an earlier answer had missed

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** An answer only repeated the rows of one that lacked a site. `muster verify --min-coverage 1` called it sound, and printed no warning.

**Cause.** The command held the terms against one manifest, and never showed warnings.

**Fix.** Given terms, it fetches the chain and holds each answer to them. It prints the warnings.

**Test.** `WarningsIT.aQuestionsTermsHoldForEveryAnswerThatItIsBuiltOn`.

**Cost.** Checking terms on such an answer needs a peer.
