# The console sent a replaced, local list to every site

**Fixed.** Disclosure. A model tester found it in a browser, at 4152a8b68.

**How it showed.** An internal address was attached as `indicators` and searched for locally. Another list was attached under that name, "every site" was chosen, and then a time range. The old list went to the pact.

**Cause.** A follow-up takes its answer's lists, if the form still has them. It looked for their contents under any name, and a replaced list stays attached as `indicators_2`.

**Fix.** The form must have the same content under the same name. Otherwise nothing is asked, and a dialog says why. The dialog for attaching also no longer presets a search of the pact while "our own logs" is chosen.

**Test.** `FollowUpsIT.aListThatWasReplacedIsNotSentWhenTheTimeChanges`, in Chromium.

**Cost.** An answer's list that is attached under another name must be attached again under its own.

**Attempt to break it.** A model tester only read the change, and saw no other way for a replaced list to be sent.
