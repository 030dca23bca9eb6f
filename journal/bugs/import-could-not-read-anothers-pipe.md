# An import could not read another user's pipe

**Fixed.** A refusal. A model tester found it, at 4152a8b68.

**How it showed.** Root's `nfdump -o json`, piped into an unprivileged `muster import -`, failed with "You have no access to /dev/stdin."

**Cause.** The pipe was opened again by its name.

**Fix.** It is read through descriptor 0.

**Test.** It takes two users, so the suite has no test. The tester's script stores 10 of 10 flows.

**Cost.** None.
