# A scoped question left out a site behind a cut that nobody had noticed

**Fixed.** Owed answer. An independent model tester of the core found it, at 1c9cc3873.

**How it showed.** An asker was cut off from three of six sites. In 3 of 288 questions for itself and one of those, that one was `unreachable`, though two relays were up. On idle links, the simulator showed it in every seed.

**Cause.** There were two. Idle links that were cut still passed for relays, and only one relay was tried at a time. And the asker led its own question as soon as the root fell silent, which no other site follows, and took that answer although the root was back within half a second.

**Fix.** A second look at a silent site tries three relays. The asker's own answer waits while another root is live, or has been silent for under three seconds, but not into the last third of the time.

**Test.** `ScopedAnswersTest.coverASiteBehindACutWhileOthersReachBoth`.

**Cost.** Three more probes for each second look. An asker that is really alone answers up to three seconds later.

**Attempt to break it**, by an independent model tester of the fixes. All 336 questions of the first case covered the site. With a deadline of 3 s, one answer of nine still lacked it, since [both ends had to find the cut](both-ends-had-to-find-a-cut.md).
