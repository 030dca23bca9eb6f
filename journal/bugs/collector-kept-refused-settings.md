# A collector kept settings that a reload had refused or removed

**Fixed.** Wrong answer. An independent model tester found it at 4152a8b68.

**How it showed.** One edit changed a port's host and set a sampling rate. The reload was refused, yet later flows got that rate. A rate also outlived its source.

**Cause.** The sources of one port share a decoder. Settings were filed there by address before the socket was bound, and never taken out.

**Fix.** They belong to their source, and go when it stops, as it does when its reload is refused. Between the binding and the refusal, which is milliseconds, they still apply.

**Test.** `SourcesTest.theSettingsOfASourceThatWasRefusedGoWithIt`.

**Cost.** None.
