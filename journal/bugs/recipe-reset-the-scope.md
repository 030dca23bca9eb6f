# A recipe sent a private question to the whole pact

**Fixed.** Security. An independent model tester of the console found it.

**How it showed.** An analyst chose "our own logs", took a recipe and typed a host into it. The choice had gone back to every site.

**Cause.** A recipe reset all terms, and whom to ask is one.

**Fix.** It keeps that choice, also one of some sites.

**Test.** `SavedWorkIT.aRecipeGoesToThoseWhomTheAnalystHasChosen`.

**Cost.** None.

**Attempt to break it**, by an independent model tester of the fixes. It held in Chromium, through reload, back and forward.
