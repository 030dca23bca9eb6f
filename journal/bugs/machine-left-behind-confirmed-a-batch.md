# A moved site's old machine confirmed a batch, which was then lost

**Fixed.** Lost data. An independent model auditor of the known faults found it, at 6c7137c4.

**How it showed.** The old machine booted while the new one was down, and confirmed a batch. The real site became `recovering`, and then had 11 of 111 bytes.

**Cause.** A move changed only an address. Nothing tied the site to the machine that had signed it.

**Fix.** An operator's move has a `placement`, which the peer's own declarations carry on. Members refuse a hello with an older one, and show the later move. A peer that sees it exits with code 4. For a move that 0.2.0 signed, it goes by the address. Until it reaches a member, [it cannot know](two-peers-with-one-key.md).

**Test.** `TwinPeersIT.aMachineThatWasLeftBehindStopsEvenWhileTheSiteIsDown`, and `SiteFolderTest.onlyTheOperatorsLaterMoveLeavesAMachineBehind`.

**Cost.** Moving back, or restoring files from before a move, takes `muster site move`.
