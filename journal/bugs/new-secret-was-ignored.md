# A new secret for a kept webhook was ignored

**Fixed.** Security.

**Found by** a model tester, on real processes.

**How it showed.** `muster standing start` with `MUSTER_WEBHOOK_SECRET`, but without `--webhook`, succeeded and left the posts unsigned.

**Cause.** A secret was read only beside a URL.

**Fix.** It replaces the kept webhook's secret.

**Test.** `StandingQuestionsIT.itReportsScansThroughTheLossOfASiteAndACrashOfItsPeer`.
