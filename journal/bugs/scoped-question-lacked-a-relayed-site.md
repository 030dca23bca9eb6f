# Scoped questions called a healthy site unreachable, behind NAT

**Fixed.** Owed answer. An independent model tester of the core found it, at 6c7137c4.

**How it showed.** Of 81 healthy sites, one could only dial out. Up to 9 of 60 answers for it and four others called it `unreachable`, after 0.1 s.

**Cause.** Relays could read, so only addressed members were allowed to relay. A call that met another relay counted as silent at once, before any probe had made the site dial back.

**Fix.** Relayed frames are [encrypted end to end](../encrypting-relayed-frames.md), so any member may relay. For a peer of 0.2.0, a call that meets a forbidden relay probes at once, and gives the dial a second.

**Test.** `ScopedAnswersTest.coverASiteThatCanOnlyDialOut`. `simulate scopes` no longer excuses two sites that cannot be dialled.

**Cost.** A question waits a second longer for a peer of 0.2.0 that it cannot reach.
