# A link with an expired token erased every tab of the console

**Fixed.** Lost work. A model tester found it in Chromium. It came with [the fix for revoked tabs](revoked-tab-came-back-to-life.md): 0.4.0 kept the tabs' work.

**How it showed.** An analyst signed in with "Remember", and then opened an old `#token=` link in a new tab. The first tab lost its answer and all that it had kept, and asked for a token.

**Cause.** A refused sign-in forgot the remembered token, even if another token had been refused. Tabs now take that for the end of their analyst's session.

**Fix.** The remembered token is forgotten only if it is the one that was refused.

**Test.** `MishapsIT.aLinkWithAnOldTokenLeavesTheOtherTabsAlone`.

**Cost.** None.
