# A witness that had lost a note in transit was not passed it

**Fixed.** Lost data. It was found by comparing the manual with that of 0.3.0, sentence by sentence. It was in no release: 0.3.0 passes both tests.

**How it showed.** Of two witnesses, one lost a note on a link that looked sound, as behind a proxy that has stopped forwarding. The batch was confirmed, the site was set back to an image, and the other witness lost its disk. The site was counted without the batch.

**Causes.** [Notes at a fixed cost](../notes-at-a-fixed-cost.md) dropped two kinds of passing, each on a belief that is not always true.

- A note went through another witness only if TCP showed a cut. An acknowledged segment was taken for a delivered note.
- For two minutes after a site had gone, its note was not passed to the witnesses that it names. But a site that crashes may lose its last frames.

**Fix.** Once a note has its quorum, or is about to be confirmed without one, it also goes through a holder to each witness that has been silent since it was sent, for 0.4 s at least.
A holder passes an absent site's note to all its witnesses again. Sparing them if the site had been heard ten seconds after the note was tried, and saved nothing for an idle site, which is seldom heard.

**Tests.** `RecoveryTest.aWitnessThatDoesNotReplyIsPassedTheNoteThoughItsLinkSeemsSound` and `aNoteThatWasUnderWayWhenItsSiteCrashedIsPassedToTheOtherWitnesses`.

**Cost.** On disks of 0.7 s, 0.12 relayed frames for a batch. The loss of one of 48 sites took 120 calls, and no write.
