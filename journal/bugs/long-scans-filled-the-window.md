# Long scans kept a short question waiting

**Fixed.** Owed answer. A model tester found it in [the window](../a-window-at-the-sites.md), which was never released without this fix.

**How it showed.** While 18 long questions ran, a count with a deadline of 60 s waited 24.5 s in the line. It had taken 1.3 s before the window.

**Cause.** Each running question held a place in the window, though the sites run long scans behind all others.

**Fix.** A question with a deadline of 30 s or more leaves the window after 4 s. The same count then took 0.3 s.

**Test.** `LineTest.longScansHoldUpNoOtherQuestion`.

**Cost.** The window bounds a crowd of such questions less tightly. That was not measured.

**Attempt to break it.** A model tester overloaded six peers with 150 analysts. With deadlines of 30 s there were 490 answers and no refusal, and with 29 s 435 and eight. No reply was overdue.
