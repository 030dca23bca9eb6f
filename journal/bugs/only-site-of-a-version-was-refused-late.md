# The only site of its version waited its whole deadline for a refusal

**Fixed.** A needless wait. A model saw it in [the runs of an upgrade](../upgrade-and-install-runs.md).

**How it showed.** The first site to be upgraded asked a question that all others were `outdated` for. It was refused after 20 s.

**Cause.** No other member could lead it, so the asker led it itself, and soon knew the outcome. But others do not follow an asker, so its own refusal stood only if no other root was found by the deadline.

**Fix.** Its own refusal is final if the terms fail for the `outdated` sites alone. They have said so themselves, and no other root would change that.
A model tester then found that a scope of such sites alone, which the asker cannot lead, named them `late` at the deadline. The asker now notes who turned the lead down as `outdated`, names them so, and refuses as soon as that is all of them.

**Test.** `MixedVersionsTest.theOnlySiteOfItsVersionIsSoonRefusedAndToldWhy` took 20 s, and allows 4.

**Cost.** None is known.

**What stays.** With one of five sites down, a question that needs it still waits. That refusal is not certain: a site that is down looks the same whether it starts in the next second or never, and `VanishedSitesTest.aShortAbsenceIsWaitedFor` demands the answer in the first case. After five minutes of silence the refusal comes at once.
