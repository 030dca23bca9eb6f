# A site's masked hosts miss its own blocklist

**Open.** A wrong answer, which has the warning `masked`. A model found it by reading the code and the manual.

**How it shows.** A site blocks a part of its own network. A question that joins its events with its blocklist finds none of those hosts. The manual says the same of a wider network.

**Cause.** Both tables are masked before the join, and pseudonyms keep no subnets.

**Likeliest fix.** Match a site's own blocklist on real addresses, or show such an entry as its hosts' pseudonyms.

**Test.** `MaskedViewTest.anOwnHostMatchesAPartOfItsNetworkOnTheSitesBlocklist`, which is expected to fail.
