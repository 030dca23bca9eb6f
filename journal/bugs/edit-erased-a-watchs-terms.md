# Editing a standing question erased its terms

**Fixed.** Lost work. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** After "Open the answer", Back or a reload, watching it again set the coverage to 0.9 and dropped its other terms.

**Cause.** Only the text came back, and the form saved its defaults.

**Fix.** The whole question comes back, and a report's link names its saved question. Saving over a question that was not opened keeps its terms, and says so.

**Test.** `SavedWorkIT.anEditKeepsTheTermsAndTheValuesThroughAReload`.

**Cost.** None.
