# A question by kind showed an earlier answer to a site that it was not for

**Fixed.** Leak. An independent model tester of the core found it, at 1c9cc3873.

**How it showed.** An answer was for three named sites. A fourth of their kind joined while the asker was cut off. A question by kind that read the answer then put its ID in the newcomer's audit log. Naming the newcomer gave a 400.

**Cause.** Both checks used the asker's roster from before the roll call.

**Fix.** Each now follows a roll call. A question whose scope differs from the earlier answer's is also confined to that answer's sites.

**Test.** `EarlierAnswersTest`. The 400 was checked with the tester's script alone.

**Cost.** One more roll call for such a question, or for a misspelt name. Without a majority, that name gets a 429 at the deadline.
