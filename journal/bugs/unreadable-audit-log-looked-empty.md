# An audit log that could not be read looked empty

**Fixed.** Wrong answer. It was found by an independent tester of the operator's commands.

**How it showed.** For a user without the right to enter the state folder, `muster audit` printed nothing and ended with 0, as if nothing had left the site.

**Cause.** `AuditFiles` took every folder that it could not look at for one that does not exist.

**Fix.** Only a folder that is known not to exist counts as empty. Any other failure ends the command with its reason.

**Test.** `AuditFilesTest.aLogThatCannotBeLookedAtIsNotReadAsAnEmptyOne`, which fails without the fix.

**Cost.** None.

**Attempt to break it**, by an independent tester, on 5192752f, before the mends above. Without the right to read the state folder, the audit folder or an
hour's file, `muster audit` ended with 1 and named the path. With no state folder at all it still prints nothing and ends with 0.
