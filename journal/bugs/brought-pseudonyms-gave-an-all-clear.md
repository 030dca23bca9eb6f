# An earlier answer's pseudonyms matched nothing in a local question, with no warning

**Fixed.** Wrong answer. Independent model testers of the clients and of the promises each found it, at 6c7137c4.

**How it showed.** An answer listed one of the site's own hosts, by its pseudonym. A local question for the hosts of `muster_answer('ID')` counted 0 of that host's 21 flows.
So did pasting the pseudonym, and testing the earlier rows for `10.0.0.0/8`. None had a warning.

**Cause.** The warning `masked` assumed that pseudonyms enter a question only through the scans of sites that mask. A local question has no such site.

**Fix.** `BroughtPseudonyms` follows those that come in the text, a list or an earlier answer, and warns whatever the new manifest is.
It goes by the values, since pseudonyms have a range of their own. Going by the earlier manifest was the first plan, but that misses a file, a pasted address and a chain of answers, and warns of columns that hold no pseudonym.

**Test.** `DoubtfulTestsTest.pseudonymsThatAQuestionBringsAreWarnedOfWhateverItsSitesMask`.

**Cost.** Each value of a list is looked at once more. A local question does not resolve pseudonyms: `GET /v1/pseudonyms/ADDRESS` gives the address to ask about.
