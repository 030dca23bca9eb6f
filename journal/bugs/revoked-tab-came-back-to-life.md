# A revoked analyst's tab worked as the next analyst

**Fixed.** Disclosure. A model tester found it in a browser, at 4152a8b68.

**How it showed.** An analyst signed in with "Remember", asked a local question, and was revoked. Another signed in from a new tab. The first tab kept its unmasked rows, and made its calls with the second token.

**Cause.** Each call read the remembered token afresh, and only a sign-out or a sign-in in that very tab erased its work.

**Fix.** A tab notes the token with which it began, and calls with no other. Once the remembered token is another or is gone, the tab is erased: at once if it is open, and otherwise before it shows anything.

**Test.** `MishapsIT.aRevokedTokensTabIsEmptiedWhenAnotherSignsIn`, in Chromium, for an open tab and for one that was at another page.

**Cost.** None.

**Attempt to break it.** A model tester found in Chromium that [a link with an expired token erased every tab](old-link-erased-every-tab.md).
