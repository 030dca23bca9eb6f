# A captured group that was repeated with `+` gave another text

**Fixed.** Wrong answer. It was Q22 in the review of f9e5d496.

**How it showed.** `substring('foo bar baz' FROM '(\w+ *)+')` gave `baz`, and PostgreSQL `z`.

**Cause.** The two engines divide a text differently among the repeats of a group, and the check for such patterns let `)+`
through.

**Fix.** Where a group's text is read, a pattern is rejected if a repeated group captures, or holds one that does. The message
says how to capture all the repeats.

**Test.** The last cases of `expressions.test`, in `SqlFilesTest`, which fail without the fix.

**Cost.** Harmless patterns of this form, such as `(\d)+`, are rejected too.

**Attempt to break it.** About 20 patterns were run, with counted repeats and groups that do not capture. Each was right or rejected.
