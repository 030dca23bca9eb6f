# `require_sites` did not hold for an earlier answer that does not name the site

**Fixed.** Wrong answer. An independent model tester of the promises found it, at 6c7137c4.

**How it showed.** A question that required a site was answered from an earlier answer that was older than that site, or scoped to others. `max_lag_ms` had no effect on earlier answers either.

**Cause.** `AnswerBasis` had a weaker copy of the check of terms, which sought the required sites among the missing. It also followed a chain only through answers that lacked sites.

**Fix.** The copy is deleted. Every answer of the chain is held to `ManifestRules`, as a new one is.

**Test.** `WarningsIT.soDoTheyWhereNoSiteIsMissing`.

**Cost.** A question fetches its whole chain, and fails if a link is out of reach.
