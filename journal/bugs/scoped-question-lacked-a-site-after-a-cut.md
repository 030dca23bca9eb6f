# Scoped questions called a site unreachable after its cut had healed

**Fixed.** Owed answer. An independent model tester of the core found it, at 6c7137c4.

**How it showed.** A link was cut for 16 s. For up to 18 s after it healed, each question for its two ends lacked one.

**Cause.** Both ends kept their route through a relay that the question might not use. The question ended before its first renewal, so only the keep-alive dialled again.

**Fix.** Relayed frames are [encrypted end to end](../encrypting-relayed-frames.md), so the route can be used, during the cut too. A peer of 0.2.0 is dialled at once, and given a second.

**Test.** `ScopedAnswersTest.coverBothEndsOfACutThatHasHealed`.

**Cost.** At most one dial a second to such a peer while its link is cut.
