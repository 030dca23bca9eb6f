# A pivot's menu names the wrong sites

**Fixed.** A false all-clear. A model tester showed it at 4152a8b68.

**How it showed.** An analyst asked the hospitals, and then chose "our own logs". An address's menu said "at the sites that this answer asked", but its question was local, and found no rows.

**Cause.** `pivots.js` words the menu by the answer, while `confinedTo` then narrows the question by the form.

**Fix.** The menu is worded, and its questions are chosen, by the answer and the form together. *Ask the missing sites* asks nothing while the form says "our own logs".

**Test.** `FollowUpsIT.aPivotsMenuSaysWhoWillBeAsked`.

**Cost.** None.

**Attempt to break it.** A model tester went through the first report's steps in Chromium, and it was gone.
