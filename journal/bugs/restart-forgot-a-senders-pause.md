# A restart forgot a sender's longest pause

**Fixed.** A needless gap. A model tester found it, at 4152a8b68.

**How it showed.** A shipper paused twice for 30 s, with a restart in between. A pause of 72 s was then `silent_sender`, though 90 s should have been.

**Cause.** Only the second longest pause was saved.

**Fix.** The dated pauses are saved. The one figure of an older file counts as two pauses.

**Test.** `ExportersTest.aRestartKeepsTheLongestPause` and `whatStateFormat7SavedIsStillWatched`.

**Cost.** About 300 bytes for each sender.
