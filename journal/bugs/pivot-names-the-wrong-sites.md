# A pivot's menu names the wrong sites

**Open.** A false all-clear. A model tester showed it at 4152a8b68.

**How it showed.** An analyst asked the hospitals, and then chose "our own logs". An address's menu said "at the sites that this answer asked", but its question was local, and found no rows.

**Cause.** `pivots.js` words the menu by the answer, while `confinedTo` then narrows the question by the form.

**Likeliest fix.** Word the menu, and choose its questions, by the narrowed question.

**Test.** `FollowUpsIT.aPivotsMenuSaysWhoWillBeAsked`, which is expected to fail.
